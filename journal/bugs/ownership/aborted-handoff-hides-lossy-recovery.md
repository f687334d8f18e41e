# An aborted handoff hid a lossy recovery from a running guest

**Found by** an independent test, model-run.

**How it showed.** Two servers were lost after a release. After `storage recover --accept-data-loss` the abort completed, and the guest read
a mixture of its flushed data and older data.

**Cause.** The abort recovered each data log from whatever tail storage had.

**Fix.** The check of [restart-hides-lossy-recovery](restart-hides-lossy-recovery.md): the tail must include the last committed record.

**Cost.** None.

**Test.** `LostHistoryTest.AbortedReleaseFailsAfterALossyRecovery`.
