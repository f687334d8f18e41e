# After the loss of etcd, a deleted image took its successor's name if a clone of the successor was in use

**Found by** an independent test of backup and restore, model-run.

**How it showed.** As in [the case without a clone](stale-replica-takes-reused-name.md), the name meant the deleted image, and new clones read its data.

**Cause.** The host's report gave the live image a record named `recovered-ID`. The comparison of creation times covered only images without a record.

**Fix.** While an image has no record, the search also reads the labels of the `recovered-ID` images, which have their original names and creation times.

**Cost.** Both images are then named `recovered-ID`, and the name is free. A replica that is copied after the renaming has the new name in its label, so one original replica must answer.

**Test.** `LostTombstoneTest.DeletedImageDoesNotTakeTheNameOfTheBaseOfAnAttachedDisk`

**Since replaced or removed:** `LostTombstoneTest.DeletedImageDoesNotTakeTheNameOfTheBaseOfAnAttachedDisk`. See [the index](../../README.md#tests-that-no-longer-exist).
