# A failover at the end of a migration rebooted the VM

**Found by** an independent test of the control plane, model-run. The new leader closed the only
copy as stale.

**Cause.** The owner was stored before the outcome. The next leader repeated the step, and added 1 to the epoch again.

**Fix.** The controller uses the epoch that the destination reported, and only if it exceeds the recorded one. Without that report it asks
the hosts, and derives an epoch only while the record still names the source.

**Rejected.** One batch for the owner and the outcome: a call to the destination lies between them.

**Test.** In `migration_outcome_test.cc`: `NewLeaderRecordsTheDestinationOnlyOnce`.
