# A reboot during a rebuild left idle logs unavailable

**Found by** an independent test of the storage side, model-run. The fix in [rollback-forgets-membership.md](rollback-forgets-membership.md) caused it.

**Symptom.** A server rebooted during the rebuild of a lost one, and reached the hosts before the controller. The logs stayed unavailable until their guests wrote.

**Cause.** The owner's empty append arrived before the joint membership, so it was accepted but confirmed nothing. The owner did not repeat it.

**Fix.** The reply to an accepted append says if the replica is still unconfirmed. The owner then sends another after 1 s.

**Cost.** One empty append a second for each such replica. It needs upgraded servers and hosts.

**Test.** `ForgottenMembershipTest.IdleOwnerConfirmsAReplicaThatMissedAMembershipBesideALostMember`.
