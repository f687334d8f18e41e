# A second restore could drop the cordon of a host that was down

**Found by** an independent test of the controller's fixes, model-run.

**How it showed.** A host was cordoned after the restore of an older backup. After the restore of a newer one, it was not cordoned.

**Cause.** Versions counted changes, so the cordon continued from the older backup's version, and ranked below the newer backup's.

**Fix.** A change gets at least the wall time of the leader's election as its version.

**Cost.** None. If the controllers' clocks go back between the two, the versions count changes as before.

**Test.** `CordonTest.ACordonAfterTheRestoreOfAnOlderBackupOutlastsTheRestoreOfANewerOne`
