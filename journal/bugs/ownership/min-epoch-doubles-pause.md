# The minimum epoch lengthened the pause of a two-step handoff

**Found by** an independent test of the minimum epoch, model-run.

**How it showed.** A recovered VM migrated from a host of an earlier release. With 170 ms between Acquire and Commit, its pause was about 330 ms.

**Cause.** The destination's epoch was below the [minimum](recovery-reuses-forgotten-epochs.md), so its `RESUMED` record waited for a reacquisition, which waited for a backoff of up to 500 ms.
A `SURRENDERED` record was never sent.

**Fix.** Both records are exempt from the minimum, as the epoch start is. The backoff ends as soon as the group can reacquire, so the first write does not wait for it either.

**Tests.** `MinEpochTest.DestinationResumesAndWritesWithoutDelay` and `MinEpochTest.SurrenderEndsTheDoubtOfTheSource`
