# A shard that restarts for lost time fails on its own index lock

**Found by** an independent test with paused clocks, model-run.

**Symptom.** After a pause that stopped its clock, a loaded shard logged "lock hold by current process" and was offline for 5 s. Writes that needed it waited.

**Cause.** After lost time or a rollback, the shard is destroyed and opened again at once. A worker thread that still ran a checkpoint or a scan kept the old RocksDB instance open, and with it the lock.

**Fix.** Every open of an index waits until the process has closed its earlier databases in that directory. This also covers the reopening after a rollback, a fault or a reset.

**Cost.** The wait is limited to 3 s, because a shard answers nothing while it opens. If a worker is blocked for longer, the shard is offline until a later attempt, as before.

**Tests.** `IndexRecoveryTest.OpenWaitsForAWorkerThatUsesTheClosedStore`, and `OpenFailsWhileAWorkerOfTheClosedStoreIsBlocked` for the limit.
