# A rollout starts the command of the last live controller for up to 3 s after the other one has crashed

**Found by** model-run tests of 0.3.0.

**How it showed.** The patched standby crashed 1.5 s before the end of its soak, and the leader's command started.

**Cause.** `find_quorum_risk` takes a controller's state from its lease in etcd, and does not call it.

**Fix.** None yet.

**Tests.** `test_the_leader_is_not_patched_while_the_dead_standby_still_has_its_lease` in `tests/integration/drain/test_rollout_daemons.py` is an expected failure. It
renews the dead standby's lease, so that it does not depend on hitting that interval.
