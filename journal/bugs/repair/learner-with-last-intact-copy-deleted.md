# A learner with the last intact copy of a sector was removed

**Found by** a review of the forced recovery and by an independent test of the storage side, both model-run.

**Symptom.** A flushed block read as `EIO` although a learner had it intact. A recovery also gave up writes that only a learner had.

**Cause.** A learner counted as disposable. It exported nothing, a rebuild removed it when the log lost its quorum, and so did the rollback of a move. A recovery did not ask it, and dropped it from a joint membership in favour of a replica that lagged.

**Fix.** A learner exports like a member, and a salvage also reads the versions of an unfinished copy. A learner that has data stays while its log has no quorum. A recovery
surveys it, keeps the most advanced replicas, and salvages from each that it empties. Before a learner that has finished a copy is removed, the members that answer take the sectors that they have lost from it.

**Cost.** The kept learner occupies its space until the log has a quorum again. The removal of a finished learner waits up to 5 s for an absent member, and for an index scan on each other one.
As for a former member, a corrupt block that no member has noticed is not salvaged before a removal. A learner whose copy fails beside a quorum has [its own fix](failed-learner-removed-without-salvage.md).

**Test.** `PartlyCopiedLearnerTest`, `RecoverySourceTest.LearnerThatIsAheadOfTheRemainingMemberIsTheSource`, `LostMemberTest.RecoveryOfAMoveKeepsTheLearnerInsteadOfAMemberThatLags` and
`DamagedCopyTest.LearnerRestoresABlockBeforeItsReplicaIsRemoved`.
