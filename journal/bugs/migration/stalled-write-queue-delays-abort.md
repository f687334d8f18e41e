# An abort waited 20 ms for every 16 queued requests

**Found by** an independent test of the pause, model-run.

**How it showed.** Storage stalled at the stop of a write-through guest with 256 queued writes, which then paused for 414 to 613 ms.
With 1,024 it paused for 1.5 s.

**Cause.** QEMU resumes only with an empty queue, and sends 16 requests at once. The host failed those once in 20 ms.

**Fix.** It fails them every millisecond. The guest with 1,024 writes paused for 329 to 423 ms in 3 attempts on a loaded machine.

**Failed attempt.** Rejecting all requests until QEMU answered gave a longer stop than was reported in 2 of 10 attempts.

**Test.** `AbortTest.DeepQueueOnStalledStorageDelaysTheResumeOnlyBriefly`
