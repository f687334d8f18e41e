# After a lossy recovery, an owner hung if the survivor had an older owner's tail

**Found by** two independent tests, model-run.

**Symptom.** The owner neither continued nor lost its disk. Its requests waited without an end, and the status was clean.

**Cause.** The check for a lost commit compared only sequences. The survivor's uncommitted tail of an earlier epoch was longer than the owner's log.

**Fix.** A replica also lacks a committed record if its last epoch is lower.

**Cost.** None.

**Test.** `ForcedRecoveryTest.OwnerEndsIfTheSurvivorHasALongerTailOfAnEarlierEpoch`.
