# A disk was confirmed although its flattening was lost

**Found by** model-run tests of 0.3.0.

**How it showed.** `disk flatten` and `image delete` followed the last backup. `catalog confirm` accepted the disk on its deleted image, and `delete-unrecorded --all` then deleted the flattened layer.

**Cause.** A flattening changes neither the disk's volume nor a recorded layer, and the confirmation checked only those.

**Fix.** A disk or layer is refused if its newest label names a parent without a record.

**Cost.** One more probe for each disk and layer in a confirmation.

**Tests.** `RecoveredDataTest.DiskWhoseFlatteningIsLostIsRefusedAndKeepsItsData`
