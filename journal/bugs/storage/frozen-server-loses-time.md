# A frozen storage process counted as reverted

**Found by** an independent test of the storage side, model-run. The fix in [rollback-with-boot-record.md](rollback-with-boot-record.md) caused it.

**Symptom.** A process was frozen for 150 s while the answer to its report was in transit. It then logged lost time, and its replicas became unconfirmed.

**Cause.** The shard took the answer's pool time for the time at which it read the answer.

**Fix.** The upper bound counts from before the report, and the lower bound from after the answer, so no delay makes either wrong.

**Test.** `PoolTimeTest.ServerIsFrozenWhileAnAnswerIsInTransit`.

**Since replaced or removed:** `PoolTimeTest.ServerIsFrozenWhileAnAnswerIsInTransit`. See [the index](../../README.md#tests-that-no-longer-exist).
