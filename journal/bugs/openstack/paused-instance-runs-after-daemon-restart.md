# An instance that is paused during a restart of handoff-host runs afterwards, while Nova shows PAUSED

**Found by** model-run tests of 0.3.0.

**How it showed.** QEMU had stopped the guest at its first failed request, and Nova reported the pause as a success. After the restart the guest ran, and
`unpause` failed.

**Cause.** libvirt sends no `stop` to a domain that is paused for an I/O error, so `QemuVm::retry_failed_requests` sees `io-error` and sends `cont`. Nova's
driver neither waits nor refuses.

**Fix.** None yet.

**Tests.** `test_an_instance_that_is_paused_during_a_restart_of_the_daemon_stays_paused` in `tests/integration/openstack/fault_checks.py` is an expected
failure.
