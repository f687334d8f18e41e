# On a full pool, deleting two snapshots oldest first frees none of the data that a third has overwritten

**Found by** model-run tests of 0.3.0.

**How it showed.** Of three snapshots, the second was small and the third overwrote most of the first. After the deletion of the first and then the second, another disk
still got `ENOSPC`. The opposite order freed the space.

**Cause.** `LayerCopier::discard_hidden_data` discards only the ranges of the direct child, and `discarded_volume_ids_` suppresses a repetition after that child has
received the ranges of its own child. `check_copy_fits` refuses every merge on a full server.

**Fix.** None yet.

**Tests.** `test_deletions_in_the_order_of_age_free_what_a_later_snapshot_has_overwritten` in `tests/integration/storage/test_snapshot_space.py` is an expected failure.
