# A disk that was rebuilt from its label could not be attached after its replicas had moved

**Found by** a reading of the fix for a second owner after an etcd restore, model-run, and shown in the simulation.

**How it showed.** A disk was created, used by a VM and released after the backup. After the restore, all three of its replicas moved. An attach then failed
with "has an owner that etcd does not record".

**Cause.** The rebuilt record had no released epoch. The only other evidence of the release is the holder of the replicas' promise, which a replacement does not copy.

**Fix.** The controller records the release when it rebuilds the disk, if no ownership log names the disk and a controller holds the promise.

**Cost.** One probe for each rebuilt disk.

**Test.** `RebuiltDiskCanBeAttachedAfterAllOfItsReplicasHaveMoved` in `storage_restore_test.cc`.

**Since replaced or removed:** `RebuiltDiskCanBeAttachedAfterAllOfItsReplicasHaveMoved`. See [the index](../../README.md#tests-that-no-longer-exist).
