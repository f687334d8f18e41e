# A restore booted a VM that was deleted after its first start

**Found by** an independent test of the control plane, model-run. The backup fell into the VM's first
start. After the restore, the VM ran and overwrote a disk that another VM had used since.

**Cause.** The restored group had `should_run` and no ownership log, or one that was not yet created, and both counted as detached without a
look at storage.

**Fix.** An automatic start without an ownership log leaves the VM stopped if a disk's epoch exceeds its `released_epoch`. `vm create` and
the fence of a deletion now record that epoch, so that a new VM is not mistaken for a deleted one. A recorded ownership log is always
created and probed.

**Test.** In `restored_ownership_test.cc`: `DeletedVmStaysStoppedWithAnyBackupOfItsFirstStart` and
`StoppedVmStaysStoppedWithAnyBackupOfItsFirstStart`, which restore the state after each transaction of the start.

**Since replaced or removed:** `DeletedVmStaysStoppedWithAnyBackupOfItsFirstStart`. See [the index](../../README.md#tests-that-no-longer-exist).
