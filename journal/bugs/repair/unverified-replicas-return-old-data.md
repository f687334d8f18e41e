# Two unverified replicas confirmed each other's missing data

**Found by** an independent test of the known issues, model-run.

**Symptom.** Two replicas of version 0.1 lacked an extent. With the third server down during the upgrade, a read returned zeros.

**Cause.** An unverified replica accepted the agreement of any one peer, also of an unverified one.

**Fix.** For a sector that was last written before the upgrade, a read needs a verified peer with that version, or all members. Until then it
waits. Peers that still run version 0.1 cannot be asked, and are left out as before.

**Cost.** Such reads wait while a member is down, from the upgrade of the log's second server until its verification ends. That includes the
restart of the third server.

**Test.** `LegacyDataTest.TwoIncompleteReplicasWaitForTheThirdExceptForLaterWrites`. `UnverifiedReplicaAnswersWhileOnePeerIsDown` had asserted
the old behavior for data of version 0.1, and now asserts it for a copy.
