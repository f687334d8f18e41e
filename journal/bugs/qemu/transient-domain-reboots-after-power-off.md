# A transient domain that powers itself off while handoff-host restarts counts as crashed, and boots again

**Found by** model-run tests of 0.3.0.

**How it showed.** The guest powered off between the daemon's graceful stop and its next start. A domain is transient after `virsh migrate` without
`--persistent`.

**Cause.** `reattach_domain` asks libvirt for the cause of the exit, and libvirt has forgotten the domain. It does not read the `SHUTDOWN` event that QEMU has
recorded.

**Fix.** None yet.

**Tests.** `test_a_transient_domain_that_powers_off_during_a_restart_of_the_daemon_stays_off` in `tests/integration/libvirt/test_domain_run_states.py` is an
expected failure.
