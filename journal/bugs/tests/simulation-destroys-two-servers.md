# The random simulation destroyed two servers at once

**Found by** a model-run sweep of `fault_simulation`, at seed 7300321 of commit `9927988`. It is a bug of the test, not of the product.

**How it showed.** A VM never restarted, because two members of its log no longer existed.

**Cause.** A rollback counted as damage from its snapshot on, and as repaired once a wipe had replaced that server's ID. The injector then
wiped `storage-2` at 22.19 s, and the pending rollback destroyed the new ID of `storage-1` at 22.82 s. A log line at the restore showed
that these were the two IDs in the error.

**Fix.** The damage starts with the restore, and concerns the server that has the node by then. The restore is dropped while another
server's damage is unrepaired.

**Test.** None of its own: the added faults give that seed another schedule.
