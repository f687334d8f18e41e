# A rebuilt record in a backup blocks `storage recover` permanently (open)

**Found by** an independent test of the fix for [a deleted rebuilt VM](recovery-deletes-rebuilt-vm.md), model-run.

**How it shows.** A backup has the stopped VM `old`, whose record was rebuilt from labels. It is deleted, its disk joins the VM `web`, and the three servers of its ownership log are removed.
After the restore, `storage recover` asks for the other log's servers to be started or declared lost, although all are up. `web` runs without a record. `vm delete old`, `storage delete` of the lost servers and `storage check-reboot` fail.
No data is lost. A restore with an empty etcd may end the block; that was not tried.

**Cause.** A rebuilt record has epoch 0. `LogRecovery::is_superseded` then blocks the recovery if the other log can regain a quorum, also if it has one now.
This is a side effect of the fix for [a revived ownership log](recovery-revives-deleted-ownership-log.md). That fix stays because the old bug was worse: the log of `old` was recovered, and `disk delete` then deleted the running VM's disk.

**Fix.** None was tried. A log whose quorum answers without a tombstone could count as the successor, or a rebuilt record could store the probed epoch.

**Test.** `SupersededOwnershipLogTest.RecoveryRebuildsTheSuccessorOfARecordWithoutAnEpoch`, an expected failure. A fix must also replace `RecoveryIsBlockedIfTheRecordHasNoEpoch`, which asserts the block.

**Since replaced or removed:** `SupersededOwnershipLogTest.RecoveryRebuildsTheSuccessorOfARecordWithoutAnEpoch`, `RecoveryIsBlockedIfTheRecordHasNoEpoch`. See [the index](../../README.md#tests-that-no-longer-exist).
