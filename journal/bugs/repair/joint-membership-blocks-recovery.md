# A recovery skipped a log whose move could not finish

**Found by** an independent test of the storage side, model-run.

**Symptom.** During a move, the outgoing member was rolled back and another rebooted. The disk of a crashed host stayed unavailable, and `storage recover` listed no log.

**Cause.** The plan took the learner for a missing replica that the repair would create. The repair promotes it only beside a trusted quorum of the old members.

**Fix.** The plan leaves a log to the repair only in the cases that the repair can end, as for [an interrupted recovery](restart-during-recovery-strands-log.md).

**Test.** `LostMemberTest.RecoveryEndsAMoveWhoseOldMembersHaveNoTrustedQuorum`.
