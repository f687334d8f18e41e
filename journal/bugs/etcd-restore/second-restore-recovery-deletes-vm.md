# After a second restore, `storage recover` deletes a VM's current ownership log (open)

**Found by** an independent test of the fix for [a deleted rebuilt VM](recovery-deletes-rebuilt-vm.md), model-run.

**How it shows.** A backup has the stopped VM `web`. It is deleted, and its disk joins the VM `tmp`, whose deletion a server misses. The backup is restored, `web` is started and stopped, and the backup is restored again.
The other two servers lose their data, and the first returns. `storage recover` writes tombstones for the log of `web`, even without `--accept-data-loss`. `web` is gone, and `tmp` has its disk.

**Cause.** `RecordRebuilder::add_ownership_log` gives the record its new log, but keeps the epoch of the replaced one. `LogRecovery::is_superseded` trusts that epoch, so the stale replica of `tmp` counts as later.
This is a side effect of the fix for [a revived ownership log](recovery-revives-deleted-ownership-log.md). That fix stays because the old bug was worse: one restore let a running VM's disk be attached elsewhere or deleted.

**Fix.** None was tried. The record could keep the probed epoch of the adopted log, for `is_superseded` to compare too.

**Test.** `LostTombstoneTest.StaleReplicaOfAnEarlierOwnershipLogDoesNotSupersedeAVmAfterASecondRestore`, an expected failure.

**Since replaced or removed:** `LostTombstoneTest.StaleReplicaOfAnEarlierOwnershipLogDoesNotSupersedeAVmAfterASecondRestore`. See [the index](../../README.md#tests-that-no-longer-exist).
