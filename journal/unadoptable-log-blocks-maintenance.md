# An unrecorded log whose base image or disk is gone blocks maintenance

**Found by** a review of the [fix for stale replicas](stale-replica-blocks-maintenance.md), model-run, and reproduced in the simulation. It has no script.

**How it showed.** etcd and all replicas of an image were lost, while a clone kept its quorum. `storage verify` then failed with "storage may have data that the controller
has no record of". `storage check-reboot`, `storage decommission` and `image delete` make the same check.

**Cause.** The clone gets no record without its image, and only a log that cannot regain a quorum counts as orphaned. By reading, the same holds for an ownership log
whose disk is gone, and for a disk that has lost another of its logs.

**Still open.** Counting the log as orphaned would let those commands approve the removal of the last copies of a live disk's writes, because no repair moves a log without a record.
A fix needs records for incomplete volumes. No code was tried.

**Test.** `RestoreRunbookTest.UnrecordedCloneOfALostImageDoesNotBlockMaintenance`, an expected failure.
