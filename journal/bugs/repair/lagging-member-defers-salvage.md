# A returning server's last intact copy was not used while its successor lagged

**Found by** an independent test of the storage side, model-run.

**Symptom.** A block was corrupt on two members, and the replaced server with the intact copy had returned. The block stayed unreadable for as long as the disk was busy.

**Cause.** Only the removal of the former member's replica copied from it, and only through the new member. The removal waits while that lags or is down.

**Fix.** While such a replica remains, each repair of the log lets the members that report damage copy their lost versions from it.

**Cost.** Each such attempt reads the member's whole replica, before the log's next move.

**Test.** `LostDataServerTest.FormerMemberRestoresABlockWhileItsSuccessorIsDown`.
