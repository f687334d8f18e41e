# A restore reused migration IDs while the wall clock was behind

**Found by** a seed of `fault_simulation`. It was not run on real processes.

**How it showed.** The leader's wall clock had stepped back, and etcd was restored. A source answered a new migration with the outcome of an older one, so the controller
reported it as completed and recorded the wrong owner. The disk had not moved.

**Cause.** An ID is the wall time, or the stored ID plus 1 if that is higher. In that case a restore repeated the same IDs.

**Fix.** If the clock is behind at a term's first migration, the leader skips a random number of IDs below 2^30.

**Cost.** The IDs can then be up to 12 days ahead of the wall clock for each such term. A collision is unlikely, not impossible.

**Test.** `MigrationIdTest.RestoreReusesNoIdWhileTheWallClockIsBehind`.
