# A rebooted replica that had missed a membership was never confirmed beside a lost member

**Found by** an independent test of the storage side, model-run. The fix in [rollback-forgets-membership.md](rollback-forgets-membership.md) caused it.

**Symptom.** A replica moved while a second server was down for a reboot, and the third was then lost. The owner kept writing, but the log was not rebuilt, and transfers aborted.

**Cause.** The owner confirms only a replica with its own membership number. The controller set that only with a trusted quorum, which needed this replica.

**Fix.** The controller gives an unconfirmed member the stored membership before it looks for a quorum. That confirms nothing by itself. `specs/membership.pml` has the step.

**Test.** `ForgottenMembershipTest.IdleOwnerConfirmsAReplicaThatMissedAMembershipBesideALostMember`.
