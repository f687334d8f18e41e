# A controller of 0.2.0, which can never lead again, counts as the standby in the verdict and in rollouts

**Found by** model-run tests of 0.3.0.

**How it showed.** A controller missed the upgrade, and returned with 0.2.0 after the catalog's creation. The verdict was `healthy`, and the leader's crash left no
leader.

**Cause.** `add_members` reports a controller as `up` although it lacks the registration under `/handoff/catalog-readers/`. The verdict and the rollout's quorum check
count every such node.

**Fix.** None yet.

**Tests.** `test_a_standby_that_cannot_read_the_catalog_is_not_healthy` in `tests/integration/drain/test_rollout_daemons.py` is an expected failure. It deletes that
registration of a current standby, so it needs no older program.
