# Two copies ran after a restart with an empty data directory

**Found by** an independent test of the control plane, model-run. The replacement booted within
seconds, and the old QEMU executed for another 50 s.

**Cause.** The first report of any later process ended the run lease of a graceful stop, although only a process with the old directory
finds the old guests.

**Fix.** `RunLeases` keeps that lease, also across a failover, unless the new process names the recorded one in its `incarnations` file. The
file has 16 entries, because the controller may have missed a process. A directory of an earlier version has no such file, and is trusted as
before. `specs/lease_guest.pml` has the guard `predecessor_check`.

**Cost.** Such VMs restart up to 60 s after the stop. The new process [kills the old QEMU](emptied-socket-directory-runs-two-copies.md) if it has the same socket path.

**Test.** In `run_lease_test.cc`: `EmptyDataDirectoryDoesNotEndTheRestartLease` and `StopAndStartDoNotBypassTheRestartLease`. The simulated
hypervisor now fails these tests and the controller's random fault test if two guests of a VM are within their run deadlines.
