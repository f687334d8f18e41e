# After a restore, a deleted image could be cloned

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** An image was replaced under its name after the backup. After the restore, `disk create --base` and `vm create` succeeded, and the clone read `EIO`.

**Cause.** The creation trusted the restored record.

**Fix.** It probes the image's first log, and fails if a server has deleted that.

**Cost.** One round trip for each clone, and the probe's timeout while that log has no quorum.

**Test.** `StorageRestoreTest.ImageThatWasDeletedAfterTheBackupGetsNoClone`

**Since replaced or removed:** `StorageRestoreTest.ImageThatWasDeletedAfterTheBackupGetsNoClone`. See [the index](../../README.md#tests-that-no-longer-exist).
