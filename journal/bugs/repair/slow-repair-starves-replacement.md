# A slow repair of a damaged log starved its replacement

**Found by** an independent test of the storage side, model-run, in a random run on slow devices.

**How it showed.** A log had sectors without an intact copy, a former member's replica, and the learner of a move that a failover had interrupted. On real
processes with 3 MiB/s devices, that move had not ended after 440 s without a fault. The rebuild of a lost member hangs in the same way.

**Cause.** In that state, every repair [reads the damaged members' replicas](lagging-member-defers-salvage.md), and every scan requests another repair. A repair that
outlasted the scan interval had thus been requested again when it ended. It took the log at once, before the move that it had enqueued could start.

**Fix.** A stage that has enqueued others lets them start first. On real processes, the move then ended 78 s after the failover.

**Cost.** None. Each stage still reads the damaged replicas before the move.

**Test.** `SlowSalvageTest.LostMemberIsReplacedWhileScansKeepFindingAFormerReplica`.
