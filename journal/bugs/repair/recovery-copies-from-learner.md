# A repeated recovery chose a source that exports nothing

**Found by** a model-run repetition of `storage recover` after a failed attempt, and reproduced in the simulation.

**Symptom.** The first attempt had completed one of its two new replicas. Every later one failed with "no replica to export".

**Cause.** That replica had the source's position and no mixture, so `find_source` preferred it. It was still a learner, which exports nothing.

**Fix.** At one position, a member is preferred to a learner.

**Cost.** With a mixed source, the repetition copies the completed replica again.

**Test.** `LostBranchCopyTest.ForcedRecoveryIsRepeatedAfterOnlyOneLearnerHasCopied`.
