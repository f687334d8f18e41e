# A clock drift that leases tolerate restarted storage shards for as long as it lasted

**Found by** the random fault simulation, model-run. The fix in [rollback-with-boot-record.md](rollback-with-boot-record.md) caused it.

**Symptom.** With one clock 10% faster than the others, shards became unconfirmed every few seconds, and no takeover succeeded.

**Cause.** The bounds of the [pool time](../../decisions/declared-platform.md) allowed for 1%. Each false detection made the leader take a new clock ID, on which the same happened.

**Fix.** If a server loses time twice within 10 minutes, the leader takes IDs whose bounds allow for 10%. Allowing that always was rejected: an old reading would
then hide a ten times longer revert in every pool, also one with good clocks.

**Cost.** The onset of a drift still makes replicas unconfirmed a few times in each term, because it looks like a revert. While the tolerance is wide, a revert is detected only if it loses 1 s and 22% of the reading's age, instead of 2%.

**Test.** `LastingDriftTest` and `RevertedMachineTest.OnlyRepeatedLossesOfTimeWidenTheTolerance`.

**Since replaced or removed:** `LastingDriftTest`, `RevertedMachineTest.OnlyRepeatedLossesOfTimeWidenTheTolerance`. See [the index](../../README.md#tests-that-no-longer-exist).
