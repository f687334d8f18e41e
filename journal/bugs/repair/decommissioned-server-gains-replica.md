# A decommissioned server became a member

**Found by** an independent test of the storage side, model-run.

**How it showed.** Its `replica_count` went from 0 to 3.

**Cause.** A running move did not look at its destination again.

**Fix.** The joint membership is refused if the new server has come to need a replacement.

**Cost.** That copy is discarded.

**Tests.** `DecommissionedDestinationNeverBecomesAMember` in `repair_order_test.cc`.
