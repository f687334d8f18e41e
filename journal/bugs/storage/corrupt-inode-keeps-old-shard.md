# One corrupt inode kept all files of a replaced shard

**Found by** an independent test of the storage fixes, model-run.

**Symptom.** 210 MiB stayed in `shard-0.damaged-*` after the rebuild, and the log repeated "Bad message".

**Cause.** The deletion stopped at the first entry that it could not delete, and so did the loop over the released directories.

**Fix.** Both continue after an error. The server keeps logging the entry that remains, which needs `fsck`.

**Cost.** None.

**Test.** `test_an_undeletable_file_keeps_no_other_file_of_a_replaced_shard` in `tests/integration/test_storage_devices.py`.
