# A VM that wrote to 8 or more disks was never admitted

**Found by** an independent test of the pause, model-run.

**How it showed.** With 16 disks and a sync latency of 10 ms, the estimate was 499 ms for a pause of about 50 ms.

**Cause.** The estimate added the disks' commit latencies, although they flush in parallel.

**Fix.** It takes the longest one, and adds only the time for data beyond what is in flight during one latency.

**Cost.** None.

**Tests.** `PauseTest.GuestThatWritesToManyDisksIsAdmitted`
