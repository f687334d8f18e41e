# A SIGTERM just after the start left the guests stopped

**Found by** an independent test, model-run.

**How it showed.** The supervisor stopped QEMU 4.5 s after a stop that interrupted a reacquisition.

**Cause.** The announcement had the old epoch, so the host discarded its answer, and did not ask again.

**Fix.** The announcement is repeated until each guest has received the lease, whatever the reason for its absence.

**Cost.** None.

**Test.** `StopDuringTheReacquisitionGetsTheRunLease` in `tests/simulation/fleet/graceful_stop_test.cc`.
