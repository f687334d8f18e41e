# `storage recover` never returned beside machines without power

**Found by** an independent test of the storage side, model-run.

**How it showed.** No log was recovered in 420 s.

**Cause.** It polled for a log's lock, which two repair queues passed to each other between attempts of several seconds.

**Fix.** A recovery reserves the log, and cancels the running attempt. A stage that finds the log busy keeps its backoff.

**Cost.** None.

**Tests.** `RecoveryEndsWhileRepairsWaitForMachinesWithoutPower` in `lost_member_test.cc`.
