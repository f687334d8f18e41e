# A read failed with `EIO` in an outage of all three devices

**Found by** an independent test of the storage side, model-run.

**Symptom.** With three file systems shut down, a read of intact data failed after 50 ms instead of waiting.

**Cause.** A failed index lookup returned `corruption`, and the engine faulted only at its next poll. The host took three such replies for a range without an intact copy.

**Fix.** A failed lookup of an extent or a tombstone faults the engine at once, so the request fails as `unavailable`. The shard's fault keeps its code.

**Cost.** None.

**Test.** `IndexFailureTest` in `tests/simulation/storage/index_failure_test.cc`.
