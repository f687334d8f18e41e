# The export of a flattened disk by its ID followed a deleted image

**Found by** model-run tests of 0.3.0.

**How it showed.** After a lossy recovery that had lost a flattening and the image's deletion, `storage export --volume-id` failed, although all data was stored.

**Cause.** The export distrusted the record of an unconfirmed disk only if that had a parent layer.

**Fix.** It also follows the labels if the disk's newest one names a parent without a record.

**Cost.** One more probe for each export by ID.

**Tests.** `RecoveredDataTest.DiskWhoseFlatteningIsLostIsExportedByItsLabel`
