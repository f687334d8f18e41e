# `storage decommission` accepted a down server that has an incomplete log

**Found by** an independent test of the [fix for incomplete logs](unadoptable-log-blocks-maintenance.md), model-run.

**How it showed.** The server returned as decommissioning with `replica_count` 0, while it had a replica that no repair moves.

**Cause.** That fix counted only the servers that answered the search as having a replica.

**Fix.** `storage decommission` and `storage check-reboot` also count the servers in the log's membership.

**Cost.** A member that has lost its replica is refused too.

**Test.** `IncompleteCloneTest.MemberThatDoesNotAnswerIsNotDecommissioned`

**Since replaced or removed:** `IncompleteCloneTest.MemberThatDoesNotAnswerIsNotDecommissioned`. See [the index](../../README.md#tests-that-no-longer-exist).
