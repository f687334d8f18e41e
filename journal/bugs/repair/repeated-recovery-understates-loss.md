# The repetition of an interrupted recovery called a certain loss possible

**Found by** an independent review of the storage side, model-run, and reproduced in the simulation.

**Symptom.** The leader restarted during `storage recover`, so the operator got no report. The repetition said `possible`, although flushed writes were known to be lost.

**Cause.** The positions that prove the loss were cleared with the new membership, before the replicas could vote.

**Fix.** They are cleared when the recovery has succeeded.

**Cost.** If the repair finishes an interrupted recovery, a later one may report the same loss again, unless the disk was attached in between.

**Test.** `NonmemberRecoveryTest.RepetitionOfAnInterruptedRecoveryStillReportsACertainLoss`.
