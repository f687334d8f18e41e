# If nova-compute starts before handoff-host after a reboot, the resumed instances end in ERROR

**Found by** model-run tests of 0.3.0.

**How it showed.** With `resume_guests_state_on_host_boot`, `handoff-host` started some seconds after `nova-compute`. The guest stayed off. No systemd unit
orders the two.

**Cause.** `HandoffDriver._adopt_domain` repeats `AdoptVm` only while the VM has a record, which the driver's `destroy` has just deleted. `init_host` does not
wait for the daemon either.

**Fix.** None yet.

**Tests.** `test_a_guest_resumes_if_nova_starts_before_the_daemon` in `tests/integration/openstack/fault_checks.py` is an expected failure.
