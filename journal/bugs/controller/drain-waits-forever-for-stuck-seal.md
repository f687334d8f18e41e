# A drain never ends, and names no blocker, if a VM on a full pool has had a snapshot deleted

**Found by** model-run tests of 0.3.0.

**How it showed.** The pool refused a VM's disk, and the disk's snapshot was deleted. A drain of its host then made no attempt, gave no reason and kept running.

**Cause.** `HostDrain::start_next_migration` skips a sealing group without a timeout or a reason, and the seal that `LayerCollector::seal_child` has recorded cannot
complete on a full pool.

**Fix.** None yet.

**Tests.** `test_a_drain_ends_after_a_snapshot_deletion_in_a_full_pool` in `tests/integration/storage/test_snapshot_space.py` is an expected failure.
