# An unrecorded log whose base image or disk is gone blocked maintenance

**Found by** a review of the [fix for stale replicas](stale-replica-blocks-maintenance.md), model-run, and reproduced in the simulation.

**How it showed.** etcd and all replicas of an image were lost, while a clone kept its quorum. `storage verify` then failed with "storage may have data that the controller
has no record of". `storage check-reboot`, `storage decommission` and `image delete` make the same check.

**Cause.** The clone gets no record without its image, and only a log that cannot regain a quorum counts as orphaned. The same holds for an ownership log
whose disk is gone, and for a disk that has lost another of its logs.

**Fix.** Such a log is incomplete: `cluster status` names it, and it blocks only the commands that could harm it. Counting it as orphaned would have let them approve the removal of its last copies.
The complete disks of an incomplete VM get records, so they are repaired and can be exported.

**Cost.** The missing part may be on absent servers that etcd lacks, so no command deletes the log, and `storage decommission` still refuses its servers. To give it up, the operator empties them one at a time,
and the other logs have two replicas during each rebuild.

**Test.** `RestoreRunbookTest.UnrecordedCloneOfALostImageDoesNotBlockMaintenance` and `IncompleteVmTest`. A volume that lacks one of its logs takes the same path, and has no test.

**Since replaced or removed:** `RestoreRunbookTest.UnrecordedCloneOfALostImageDoesNotBlockMaintenance`, `IncompleteVmTest`. See [the index](../../README.md#tests-that-no-longer-exist).
