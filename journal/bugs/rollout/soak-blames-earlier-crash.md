# A soak failed for a VM that was lost before the patch

**Found by** an independent test of the controller's fixes, model-run. No release had it.

**How it showed.** A host crashed on a full fleet. Its VM could restart only when the patched host was uncordoned, which failed that host's soak.

**Cause.** [An earlier fix](../etcd-restore/restore-counts-moved-vms-as-crashed.md) counted a lost VM at its restart.

**Fix.** It is counted when storage permits the restart, before a host is selected. The VM's record has the epoch that was counted.

**Cost.** None.

**Test.** `VerdictTest.ALostVmCountsOnceAndBeforeItsDelayedRestart`
