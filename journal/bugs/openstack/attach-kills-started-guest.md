# Attaching a volume to a stopped instance kills its guest if the tenant starts it meanwhile

**Found by** model-run tests of 0.3.0.

**How it showed.** Nova does not serialize `server add volume` and `server start`. When one call of the attachment to the controller was delayed, both requests
succeeded and the new guest was killed. Without a delay, it happened in 1 of 83 tries.

**Cause.** `HandoffDriver._wait_for_stop` sees a stopped domain, and sends `StopVm` only to wait for the flush. That command has no condition but the host, so
it also stops the VM's next run.

**Fix.** None yet.

**Tests.** `test_a_delayed_attachment_does_not_stop_a_guest_that_has_started_meanwhile` in `tests/integration/openstack/fault_checks.py` is an expected failure.
A proxy holds `StopVm` until the guest has started.
