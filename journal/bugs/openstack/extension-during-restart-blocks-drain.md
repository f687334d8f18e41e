# An extension during a restart of handoff-host leaves the volume in `error_extending`, which blocks drains

**Found by** model-run tests of 0.3.0.

**How it showed.** A tenant extended an attached volume during a restart of 3 s. Cinder creates no attachment for a volume in that status, so its instance could
not migrate.

**Cause.** `HandoffDriver.extend_volume` waits only for a migration, and makes its 5 attempts without a delay, so all meet the same temporary refusal.

**Fix.** None yet.

**Tests.** `test_an_extension_waits_for_a_restart_of_the_daemon` in `tests/integration/openstack/fault_checks.py` is an expected failure.
