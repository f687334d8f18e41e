# Snapshots that fill etcd's quota leave the cluster without a leader, so nothing can be deleted or restarted

**Found by** model-run tests of 0.3.0.

**How it showed.** With a quota of 8 MiB instead of 2 GiB, snapshots were created until one failed. No snapshot could then be deleted, and a crashed host's VM did not
restart.

**Cause.** `commit_transaction` appends to the catalog's log whatever etcd's size, which nothing reads. After etcd's `NOSPACE` alarm, every election fails.

**Fix.** None yet.

**Tests.** `test_a_snapshot_can_be_deleted_after_snapshots_have_filled_etcd` in `tests/integration/faults/test_etcd_quota.py` is an expected failure. Its quota is 512
KiB.
