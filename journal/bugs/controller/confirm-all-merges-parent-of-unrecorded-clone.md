# `catalog confirm --all` led to the merge of an unrecorded clone's parent

**Found by** model-run tests of 0.3.0.

**How it showed.** The backup was taken during `snapshot create`. The confirmation erased that incomplete snapshot, and the merge of its layer changed what a later clone read.

**Cause.** One caller checked for unrecorded children, and the others that release a layer did not.

**Fix.** The layer collector and `image delete` ask `UnrecordedReaders` themselves, and the check in the confirmation is gone. See [the decision](../../decisions/data-after-a-lossy-recovery.md).

**Cost.** Layers below unrecorded volumes are not merged or freed. Until the last unrecorded log is deleted, the leader lists all servers once more in each scan interval.

**Tests.** `RecoveredDataTest.SnapshotThatIsIncompleteInTheBackupIsNotMergedBelowAnUnrecordedClone`, `RecoveredDataTest.ImageOfAnUnrecordedDiskIsNotDeleted`
