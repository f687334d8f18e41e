# A second restore of a backup left a running VM with its deleted ownership log

**Found by** an independent test of backup and restore, model-run.

**How it showed.** A VM was deleted, brought back by a restore and started. After another restore of that backup, maintenance was refused, and the VM did not restart after a host crash. A standalone disk could get the same state.

**Cause.** The start created a new ownership log for the same group. The record of the deleted log is not dropped while the group has an owner, and it prevented the adoption of the new log.

**Fix.** The adoption replaces a recorded log that storage has deleted, in one transaction, if the new log has a quorum and has promised at least the group's epoch.

**Cost.** None. A VM whose host crashes between the restore and the adoption still needs `vm start`.

**Test.** `RestoredOwnershipTest.SecondRestoreReplacesTheDeletedOwnershipLogsOfARunningVmAndAnAttachedDisk`

**Since replaced or removed:** `RestoredOwnershipTest.SecondRestoreReplacesTheDeletedOwnershipLogsOfARunningVmAndAnAttachedDisk`. See [the index](../../README.md#tests-that-no-longer-exist).
