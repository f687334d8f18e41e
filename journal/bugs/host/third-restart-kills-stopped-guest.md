# The third daemon in an outage killed a guest that its run lease had stopped

**Found by** model-run tests of 0.3.0.

**How it showed.** A host was cut off from storage and the controller, and its daemon crashed three times. After the outage, the VM stalled for 30 s
and was rebooted.

**Cause.** A stopped QEMU accepts no connection, and those of the dead daemons filled its monitor's backlog. The adoption waited for the monitor, and
the reacquisition, whose lease would have continued QEMU, for the adoption. An adopted domain was not even registered with the supervisor until then.

**Fix.** The reacquisition starts as soon as the run lease has ended, beside the adoption, and the monitor's timeout runs only under a valid lease. A
lost ownership or a close revokes the deadline, which ends the wait and kills the guest. Both drivers register the guest before they connect, and
leave it to the next daemon if a graceful stop cancels the wait.

**Cost.** None.

**Tests.** The three tests of a stopped guest or domain in `tests/integration/faults/test_failed_restarts.py`.
