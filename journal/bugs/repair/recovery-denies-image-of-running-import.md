# `storage recover` reported that the image of a running import does not exist

**Found by** an independent test, model-run, which saw it once.

**How it showed.** The logs of a running import had lost their quorum, and were blocked with the reason `image "base" does not exist`.

**Cause.** The plan looked the image up among the complete ones, and reported that error.

**Fix.** The reason names the running import and the remedy. The logs stay blocked, because the failure of the import deletes them.

**Test.** `LostTombstoneTest.RecoveryNamesARunningImportAsTheReason`
