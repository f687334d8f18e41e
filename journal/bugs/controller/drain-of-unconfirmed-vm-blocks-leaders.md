# A drain migrates an unconfirmed VM, and after a failover during that migration no controller leads again

**Found by** model-run tests of 0.3.0.

**How it showed.** After a lossy recovery of the catalog, a host with an unconfirmed VM was drained, and the controller restarted during the migration. It never became
the leader.

**Cause.** Neither `needs_migration` nor `MigrationManager::start_migration` checks `needs_confirmation`. The loading of the inventory resolves a pending migration with
`find_vm`, which fails for an unconfirmed VM.

**Fix.** None yet.

**Tests.** `test_a_drain_leaves_an_unconfirmed_vm_and_survives_a_restart_of_the_controller` in `tests/integration/faults/test_forced_recovery.py` is an expected failure.
