# A restore did not rebuild an image from its last replica

**Found by** a review of the [fix for rebooted replicas](restore-never-adopts-rebooted-image.md), model-run, and reproduced in the simulation.

**Symptom.** After an etcd restore, an image without a clone and with one remaining replica had no record, so `storage recover` could not continue it.

**Cause.** The adoption demanded a quorum or a clone, although the image's own label has its sealed positions.

**Fix.** That label suffices if each log has a replica that is not quarantined.

**Cost.** As for a disk, a deleted image reappears if all servers that knew of the deletion are lost.

**Test.** `SmallPoolRestoreTest.UnusedImageIsRebuiltFromItsLastReplica`.

**Since replaced or removed:** `SmallPoolRestoreTest.UnusedImageIsRebuiltFromItsLastReplica`. See [the index](../../README.md#tests-that-no-longer-exist).
