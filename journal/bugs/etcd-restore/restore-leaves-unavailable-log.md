# A restore left an unavailable log on a healthy disk

**Found by** an independent test of the control plane, model-run. A `vm create` after the backup
had deleted the disk's ownership log. Every reboot check failed.

**Cause.** Only a command on the disk probed that log and dropped its record. The repair retried forever.

**Fix.** The repair of an ownership log makes `DeletedLogCleaner` probe it, and drop it under the group's lock if it has a tombstone. The
first command on a stopped VM still reports the deletion.

**Test.** In `restored_ownership_test.cc`: `DropsTheDeletedOwnershipLogsOfAnIdleDiskAndAStoppedVm`.

**Since replaced or removed:** `DropsTheDeletedOwnershipLogsOfAnIdleDiskAndAStoppedVm`. See [the index](../../README.md#tests-that-no-longer-exist).
