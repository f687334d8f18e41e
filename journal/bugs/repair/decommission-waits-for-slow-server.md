# A decommission waited for the slow server's catch-up

**Found by** an independent test of the storage side, model-run.

**How it showed.** No replica had moved after 900 s. `storage verify` did not end either.

**Cause.** Every move first synchronized all members, and waited for a transfer that a writer kept from ending.

**Fix.** A leaving member is not caught up while the others are current, and its running catch-up is cancelled. The wait for a member ends
at the target position; a learner's transfer must still end, because it includes the verification. This also keeps a replacement whose last
catch-up is overtaken by the owner's appends.

**Cost.** None.

**Tests.** `DecommissionDoesNotWait*` and `VerificationEnds*` in `repair_order_test.cc`.
