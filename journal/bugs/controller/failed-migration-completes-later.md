# A migration completed after it was reported as failed

**Found by** an independent test of the control plane, model-run. The leader could not reach the
source for 10 s. The VM moved later, and overfilled its destination.

**Cause.** `find_owner` took a destination with the incoming handoff as proof that the handoff was over.

**Fix.** The migration stays pending, and can be cancelled, while either host reports it, or while one that is down may have a storage
lease. Before it fails without an answer of the source, the destination is told to refuse its preparation. A source that reports a failed
migration gets a cancellation.

**Cost.** While both hosts are cut off from the controller and one has a lease, other commands for that VM or disk fail.

**Test.** In `migration_outcome_test.cc`: the tests `StaysPendingWhile...`, `CanBeCancelledAfterTheSourceHasReturned` and
`DestinationRefusesAMigrationThatFailedBeforeItsPreparation`.
