# A failed learner that did not report was removed with the last intact copy of a block

**Found by** an independent test of the [fix for failed learners](failed-learner-removed-without-salvage.md), model-run.

**How it showed.** A block was corrupt on both remaining members. The learner that had copied it could accept connections, but not open any. It was removed, and the block stayed `EIO`. The simulation showed the same if the members did not report.

**Cause.** The salvage skips servers that count as down, and then succeeded with nothing to do. The removal needs only an answer from the learner.

**Fix.** A failed learner stays while a member has reported damage and either of them is offline, unless that member is lost.

**Cost.** Such a learner keeps its space until both report again.

**Test.** `FailedLearnerTest`
