# After a restore, a deleted VM could not be deleted again if two of its servers had been removed

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** `vm delete` had no quorum, `storage recover` changed nothing, and `storage delete` waited for that VM's ownership log.

**Cause.** The [search for tombstones](restore-after-two-replacements.md) needed an answer from every server, also from those that were declared lost.

**Fix.** It skips a server that is down and declared lost. It still needs a tombstone, and no replica on any other server. That alone was not
enough: the search also waited for a complete inventory, which two absent servers prevent. It no longer does if a quorum of the log is declared lost.

**Cost.** None.

**Test.** `StorageRestoreTest.DeletedVmCanBeDeletedAgainAfterTwoOfItsServersWereRemoved`

**Since replaced or removed:** `StorageRestoreTest.DeletedVmCanBeDeletedAgainAfterTwoOfItsServersWereRemoved`. See [the index](../../README.md#tests-that-no-longer-exist).
