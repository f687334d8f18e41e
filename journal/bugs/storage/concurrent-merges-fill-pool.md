# Deleting the snapshot of a VM with four disks can fill the pool repeatedly, and no merge completes

**Found by** model-run tests of 0.3.0.

**How it showed.** In a pool that was 65% live, four merges started together and needed more than the free space. The servers became full, all merges failed, and each
retry did the same.

**Cause.** `LayerCopier::check_copy_fits` compares one merge with the free space and reserves nothing, although `LayerCollector` runs four at once.

**Fix.** None yet.

**Tests.** `test_concurrent_merges_together_use_at_most_half_of_the_free_space` in `tests/integration/storage/test_snapshot_space.py` is an expected failure.
