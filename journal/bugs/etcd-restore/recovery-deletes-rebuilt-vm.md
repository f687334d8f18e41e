# `storage recover` deleted the ownership log of a rebuilt VM

**Found by** an independent test of the fix for [a revived ownership log](recovery-revives-deleted-ownership-log.md), model-run. That fix caused it.

**How it showed.** A server missed the deletion of a disk's ownership log. The disk's next VM was stopped and rebuilt from its labels, and the other two servers lost their data.
`storage recover` wrote tombstones for the VM's log, brought back the deleted predecessor, and answered "nothing was changed".

**Cause.** `LogRecovery::is_superseded` took any ownership log above the recorded epochs for a successor. A rebuilt record has epoch 0, and the data log's only replica was as stale as the predecessor's.

**Fix.** Tombstones need an epoch in the group's record, which the other log exceeds. Without one, the log is recovered, or blocked while the other log can regain a quorum, because that one may have a running owner.
The refusal without `--accept-data-loss` now says "no log was recovered", which also holds after tombstones were written. Creation times are not used: clocks can step, and a standalone disk's group has none.

**Cost.** If the backup's record has no epoch and the other log is a real successor with a quorum, the recovery stays blocked, and the successor gets no record. If that successor has no quorum, the earlier log is recovered.

**Limit.** After a second restore of one backup, the record of a stopped VM or a detached disk can keep the epoch of a log that it has replaced. A stale replica of a log between those two still counts as later.
That is reproduced for a VM, and open: see [second-restore-recovery-deletes-vm.md](second-restore-recovery-deletes-vm.md). So is [the permanent block](rebuilt-record-blocks-recovery-forever.md).

**Test.** `LostTombstoneTest.StaleReplicaOfAnEarlierOwnershipLogDoesNotSupersedeARebuiltVm`, `SupersededOwnershipLogTest.RecoveryIsBlockedIfTheRecordHasNoEpoch`

**Since replaced or removed:** `LostTombstoneTest.StaleReplicaOfAnEarlierOwnershipLogDoesNotSupersedeARebuiltVm`, `SupersededOwnershipLogTest.RecoveryIsBlockedIfTheRecordHasNoEpoch`. See [the index](../../README.md#tests-that-no-longer-exist).
