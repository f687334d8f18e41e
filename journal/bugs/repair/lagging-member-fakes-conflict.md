# A lagging member made intact data of version 0.1 read as EIO

**Found by** a model-run reading of `select_legacy_version`, and reproduced in the simulation.

**Symptom.** One replica had the latest write of a sector, the second was an incomplete copy, and the third lagged with the previous write. The read failed with `EIO` until the third had caught up.

**Cause.** The previous write counted as a rival, although its replica had not reached the latest one.

**Fix.** A lagging replica has no version of a sector whose highest version is beyond its position. That is the result that its catch-up gives.

**Test.** `LegacyDataTest.VersionThatALaggingMemberHasYetToOverwriteIsNoConflict`.
