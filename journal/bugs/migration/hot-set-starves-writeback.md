# The hot set took most of `--bandwidth` from writeback

**Found by** a model-run review of the [shared limit](bandwidth-exceeded.md), which caused it.

**How it showed.** Writeback of a backlog got half of the limit in the simulation, and the review reported a fifth. Its measured rate also sets the
guest's throttle.

**Cause.** Both took turns at one token bucket, and the hot set's turns are larger.

**Fix.** While data is dirty, the hot set takes at most a tenth of the limit, except while the migration waits for it.

**Rejected.** Strict priority would leave a guest that writes steadily without a warm cache, after the whole converge timeout.

**Cost.** Blocks that become hot during the RAM copy may not be sent.

**Test.** `BandwidthLimitTest.HotSetLeavesMostOfTheLimitToWriteback`
