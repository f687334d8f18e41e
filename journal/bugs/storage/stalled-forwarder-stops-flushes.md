# Concurrent flushes of a host's disks wait 4 s for one stalled storage device, although a quorum is healthy

**Found by** model-run tests of 0.3.0.

**How it showed.** Six disks flushed 2 MiB each just after one server's device had stalled. With forwarding turned off, the same stall delayed nothing.

**Cause.** `PayloadForwarder::wait_for_window` waits for the forwarder's window, which the appends to the stalled device hold until `kAppendTimeout`. The record is
withheld from all replicas meanwhile, and `check_participants` cancels a transfer only for a server that answers no ping.

**Fix.** None yet.

**Tests.** `test_flushes_do_not_wait_for_the_stalled_device_of_a_forwarder` in `tests/integration/faults/test_slow_replica.py` is an expected failure. It uses zones to
make the stalled server the forwarder.
