# A crash of cinder-volume during a clone leaves a hidden snapshot, which keeps the tenant's data

**Found by** model-run tests of 0.3.0.

**How it showed.** `cinder-volume` was killed while a clone waited for a migration of its source. After the deletion of every volume, handoff still had the
snapshot `clone-ID`.

**Cause.** Only the `finally` of `create_cloned_volume` deletes that snapshot, and the controller continues `CreateSnapshot` without its client.

**Fix.** None yet.

**Tests.** `test_a_crash_of_cinder_during_a_clone_leaves_no_snapshot` in `tests/integration/openstack/fault_checks.py` is an expected failure.
