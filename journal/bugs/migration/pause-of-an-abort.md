# The reported pause of an abort was too short or too long

**Found by** an independent test of guests, model-run.

**How it showed.** `pause_ms` was 0 for a refusal that stopped the vCPUs for 40 to 60 ms, and 5,520 for an abort that stopped
them for 253 ms.

**Cause.** Nothing measured QEMU's freezes during the abort, in which the host fails blocked requests and thereby stops the
guest. And the pause ended when the disks were reacquired, although the guest runs before that.

**Fix.** A freeze of 20 ms or more during the abort starts an interruption. A VM's pause ends when its guest runs.

**Cost.** `pause_ms` omits the time for which a running guest's requests wait for the reacquisition.

**Tests.** `test_the_pause_includes_a_freeze_during_the_abort`, `PauseTest.ReportedPauseOfAnAbortEndsWhenTheGuestRuns`
