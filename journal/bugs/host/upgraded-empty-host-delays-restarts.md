# After the upgrade of an empty host, its VMs waited up to 60 s for a restart

**Found by** an independent test of the upgrade, model-run.

**How it showed.** A VM that started on the host after the upgrade, and crashed with it, waited for "a run lease that ends in 57s".

**Cause.** Version 0.1 leaves nothing in an empty host's data directory, so the new process named no predecessor. The controller kept the lease
for the restart, although no guest had it.

**Fix.** A host applies a lease only to the groups of the report that it answers. For a report without groups, the controller therefore counts
`node_timeout`.

**Test.** `RestartOfAnEmptyHostLeavesNoLeaseForLaterVms` in `tests/simulation/controller/run_lease_test.cc`.
