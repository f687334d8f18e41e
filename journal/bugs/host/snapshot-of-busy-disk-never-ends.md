# The snapshot of a disk whose guest keeps its dirty cache full stays pending, and blocks its migration

**Found by** model-run tests of 0.3.0.

**How it showed.** A client wrote faster than storage, so that the disk's dirty data needed about 48 s. `snapshot create` stayed pending, and every transfer of the disk
was refused meanwhile.

**Cause.** `write_back_disks` first flushes without a throttle, during which the guest refills the cache. `prepare_disk_change` gives that flush and the convergence 60 s
in all, whatever their progress. Each retry starts from a full cache, and a recorded seal is never undone.

**Fix.** None yet.

**Tests.** `test_a_snapshot_ends_although_the_guest_keeps_the_dirty_cache_full` in `tests/integration/storage/test_snapshot_writeback.py` is an expected failure. It fails
at the first of those timeouts.
