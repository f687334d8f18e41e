# A rebuilt replica counted as verified with thousands of lost extents

**Found by** an independent test of the storage side, model-run.

**Symptom.** A replica that was copied from a widely corrupt source kept a fifth of its blocks as lost extents, although two intact peers answered.
The status was clean, and an intact replica was deleted.

**Cause.** The list of damaged ranges dropped all but 4,096 of them, and the queue of repairs all but 256. The verification repaired what was
listed, ignored errors, and finished.

**Fix.** Both lists merge ranges instead of dropping them. A repair that fails leaves its ranges listed, and fails the verification. A learner's
transfer also fails if it lacks two peers because one stopped answering meanwhile. A comparison stops asking a peer that fails to repair itself,
because each request waited 20 s.

**Cost.** Merged ranges include intact sectors, which a repair reads too.

**Test.** `DamagedCopyTest.RebuildRestoresMoreLostExtentsThanTheServerLists`, `EveryCorruptReadIsRepaired` and
`ReplacementFailsIfTheOnlyIntactMemberStopsAnswering`.
