# A disk got a second owner after a restore

**Found by** an independent test of the control plane, model-run. The disk's VM, its host and the
three servers of its ownership log were newer than the backup or cut off. An attach succeeded, and the first host kept serving old data.

**Cause.** The disk's epoch showed an unrecorded owner, but a search of the known servers that found no ownership log counted as proof of
its deletion.

**Fix.** A deletion leaves a controller as the holder of the data log's promise. With any other holder, or with an unavailable epoch, the
disk gets no new ownership log. Holders have no role, so `ControllerNames` compares the name with the stored leaders and the running
controllers.

**Rejected.** A flag that forces the attach would create the second ownership log.

**Cost.** If that ownership log never returns, or no replica keeps [the evidence of a release](moves-after-restore-hide-release.md) that a restore has lost, the disk can
be exported but not attached, and deleted only [after a recovery](recovered-disk-cannot-be-deleted.md).

**Test.** In `restored_ownership_test.cc`: `DiskOfAnUnreachableOwnershipLogGetsNoSecondOwner`.

**Since replaced or removed:** `DiskOfAnUnreachableOwnershipLogGetsNoSecondOwner`. See [the index](../../README.md#tests-that-no-longer-exist).
