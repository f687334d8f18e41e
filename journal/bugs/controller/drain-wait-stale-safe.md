# A completed drain called a host safe to reboot that ran VMs again

**Found by** an independent test of the operator's tools, model-run.

**Symptom.** A drain completed, and its host was uncordoned and received a VM. `drain wait` then printed "safe to reboot", and exited with 0.

**Cause.** [An uncordon withdrew the verdict](repeated-drain-stale-safe.md) only in running drains.

**Fix.** The controller reports a stored verdict only while the host is cordoned and has no disk, which also covers the end of a rollout's cordon.
The exit code of `drain wait` follows the verdicts. The drain's state stays `completed`.

**Cost.** None.

**Test.** `VerdictTest.AFinishedDrainCallsOnlyCordonedAndEmptyHostsSafe` and `test_waiting_for_a_completed_drain_fails_once_its_host_is_uncordoned`.
