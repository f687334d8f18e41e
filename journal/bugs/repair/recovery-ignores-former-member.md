# A forced recovery emptied a log of which a former member had a replica

**Found by** an independent review of the storage side, model-run, and reproduced in the simulation.

**Symptom.** A replaced server returned with its replica after all members were lost. `storage recover` reported `total`, and the disk read as zeros
unless the placement happened to select that server. Beside a member that lagged further, it kept the member's older data.

**Cause.** The survey included only members, and learners of the current membership.

**Fix.** It also includes the most advanced other replica if that is ahead of all of those. That server becomes the source and a member.

**Cost.** A server that is decommissioned, or shares a failure domain, may be a member until the repair moves its replica again.

**Tests.** `NonmemberRecoveryTest.FormerMemberIsTheSourceIfNoMemberIsLeft` and `.FormerMemberIsTheSourceIfTheRemainingMemberLags`.
