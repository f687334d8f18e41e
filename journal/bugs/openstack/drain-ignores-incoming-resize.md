# handoff-openstack-drain exits with 0 during a cold migration to the host, whose guest then boots there

**Found by** model-run tests of 0.3.0.

**How it showed.** The destination of a cold migration was drained while the source waited for the guest's shutdown.

**Cause.** `ComputeHost.has_active_migration` lists only live migrations, and Nova lists the instance under its source until the resize finishes.

**Fix.** None yet.

**Tests.** `test_a_drain_waits_for_a_cold_migration_to_its_host` in `tests/integration/openstack/drain_checks.py` is an expected failure.
