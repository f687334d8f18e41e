# After a long stall, a write to a full pool waited instead of failing

**Found by** a model-run review of the cache, and reproduced in a unit test.

**How it showed.** After a commit that took 10 minutes, a write above 3/4 of the dirty limit got no `ENOSPC` from a full pool.

**Cause.** The pacing divides by the measured writeback rate, which the stall had lowered to almost 0, and only a commit corrects it.
Only a write at the limit itself probed for space.

**Fix.** A paced write also probes every 200 ms.

**Cost.** On a full pool, a write that is paced for that long fails before the dirty limit is reached.

**Test.** `FullPoolTest.PacedWriteFailsAfterALongStall`
