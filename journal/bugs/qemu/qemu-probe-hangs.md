# The probe of QEMU sometimes got no answer

**Found by** repeating a test on a loaded machine.

**How it showed.** A new host could not run VMs for 40 s: "QEMU did not answer qmp_capabilities within 30s".

**Cause.** QEMU 10 without a machine, started alone and connected to at once, sent its greeting and never answered in 5 of about
3,600 starts. In one of them its main thread was blocked in a socket call. Probably both it and the monitor's thread had polled the listener.
Waiting for the greeting, or sending the command again, did not help.

**Fix.** The probe's monitor uses `wait=on`, so QEMU accepts the connection before that thread exists. None of 3,473 starts hung.
Nor did any of 3,176 with a machine and `wait=off`, so the guests keep that.

**Cost.** The error of a failed probe may include QEMU's line that it waits for a connection.

**Tests.** None, because the race is inside QEMU and cannot be forced.
