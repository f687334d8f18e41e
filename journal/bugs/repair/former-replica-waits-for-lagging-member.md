# A former member kept its replica while any member lagged

**Found by** a model-run reading of the code, and reproduced in the simulation.

**How it showed.** One member was full and could not catch up. A decommissioned server reported `replica_count` 0, and kept its replica and that space for as long.

**Cause.** The removal required all members to be current, although only those that have joined since copy from the replica.

**Fix.** Two current members suffice. The removal still fails while a member that has joined is down, quarantined or partly copied.

**Cost.** None.

**Test.** `SingleSpareTest.FormerReplicaIsRemovedBesideAMemberThatCannotCatchUp`.
