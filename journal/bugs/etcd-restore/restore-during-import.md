# An interrupted import kept its space after a restore

**Found by** an independent test of the storage side, model-run.

**How it showed.** Up to 180 MB stayed, with no image.

**Cause.** The adoption ignored every image whose import log still had a replica.

**Fix.** A quorum of that log decides. An import without a final record and without a clone is deleted, and any other is adopted.

**Cost.** None.

**Tests.** `InterruptedImport*` and `StaleReplicaOfAnImportLog*` in `storage_restore_test.cc`.
