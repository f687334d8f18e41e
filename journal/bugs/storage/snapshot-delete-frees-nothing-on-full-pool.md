# On a full pool, deleting the snapshot of a disk with an unflushed write frees nothing

**Found by** model-run tests of 0.3.0.

**How it showed.** A disk overwrote its snapshot's data until its flush failed with `ENOSPC`. After `snapshot delete` the flush kept failing, and `disk export` and `disk
resize` were refused.

**Cause.** The discards in the parent layer need a sealed child (`LayerCollector::seal_child`). `prepare_disk_change` seals only after a flush, which needs the space that
the discards would free.

**Fix.** None yet.

**Tests.** `test_a_deletion_frees_space_although_the_disk_has_unflushed_writes` in `tests/integration/storage/test_snapshot_space.py` is an expected failure.
