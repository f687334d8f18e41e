# A restore did not rebuild an image with two intact replicas

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** An image without a clone was newer than the etcd backup. One of its servers was lost and another had rebooted. The image never reappeared.

**Cause.** Only a trusted quorum or a clone's label showed where the image's logs end. The image's own label was written before the import.

**Fix.** The end of an import stores those positions in the label. The record is rebuilt from them, and the rebooted replica is reinstated at that final position.

**Cost.** One request for each replica of the image's first log. An image whose remaining replicas missed it, as under an earlier release, is [only named](unconfirmed-image-blocks-maintenance.md).

**Test.** `SmallPoolRestoreTest.UnusedImageIsRebuiltBesideALostAndARebootedServer`.

**Since replaced or removed:** `SmallPoolRestoreTest.UnusedImageIsRebuiltBesideALostAndARebootedServer`. See [the index](../../README.md#tests-that-no-longer-exist).
