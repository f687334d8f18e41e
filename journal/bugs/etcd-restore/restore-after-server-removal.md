# `image delete` and `storage delete` waited for each other after a restore

**Found by** an independent test of the storage side, model-run.

**How it showed.** Both were refused forever, and newer disks never reappeared.

**Cause.** The first needed a search of servers that only the second could retire.

**Fix.** `image delete` needs no search if a log of the image has a tombstone, or if all of its servers are declared lost. `storage delete`
accepts a declared-lost server that a log without a record lists.

**Cost.** None.

**Tests.** `RemovedServerRestoreTest` in `storage_restore_test.cc`.
