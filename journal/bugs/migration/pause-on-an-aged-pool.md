# Guests were stopped between the stalls of saturated storage

**Found by** `scenarios/aged-pool.toml`, which had no pause expectation.

**How it showed.** With the one device saturated, seed 2935209872 had a pause p99 of 625 ms, and 37 of 201 attempts aborted. Every pause
above 100 ms was of a guest that reads; its read p99 was 310 to 690 ms outside the pause too.

**Cause.** The admission judged by the latest latency, and was repeated until it succeeded. It therefore stopped a guest in any short
gap between two stalls, and stopped dozens in the same gap. A stand-in guest's pause includes its reads in flight and its first read
after the resume, which no deadline can bound.

**Fix.** The admission remembers the stalls of the last 10 s, and after repeated ones requires a time without any. A read in flight may
take only half of the deadline.

**Rejected.** Waiting after a single stall would delay migrations after every server failure, which predicts no second stall.

**Result.** One run with seed 140811141, again beside other tests, had 3 aborts in 283 pauses and 84 refusals. Four pauses still exceeded
300 ms, so its p99 was 358 ms: storage stalled again just after an admission.

**Cost.** On such storage a migration is delayed or refused. The first drain of that run took 223 s.

**The scenario.** It now expects a p99 of 300 ms. With seed 140811141 its drains were so short that no garbage collection fell into them,
which failed its own precondition, so some guests now have a memory transfer of 10 s.

**The wait after an abort.** A source that had released served nothing, not even from its cache, until stalled storage had confirmed its
reacquisition. It need not wait: its destination has received no commit or has given up, and every other host first waits for the source's
lease. The source now serves cache hits and writes until that lease ends, about 2 s later. A source in doubt, and one that has sent `DETACHED`,
do not. A source that has not released never waited.

**Not changed.** A stall that starts in the pause cannot be foreseen. The guest runs again at the deadline in every phase, but a cache miss or a
flush waits for storage, as it would without a migration. A stand-in guest's pause includes its first read.

**Tests.** `RepeatedStallTest.*`, `StallInPauseTest.*`, `AbortedTransferTest.*`, `AbortWithoutStorageTest.*`, `RetainedLeaseTest.*`, and the
guard `undoubted_abort` of the model `ownership`.
