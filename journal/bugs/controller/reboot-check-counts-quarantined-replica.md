# `storage check-reboot` counted a quarantined replica of an incomplete log

**Found by** a review of the [fix for incomplete logs](../etcd-restore/unadoptable-log-blocks-maintenance.md), model-run, and reproduced in the simulation.

**How it showed.** One of the three servers of an incomplete log was rolled back. The check then did not refuse the reboot of a second one.

**Cause.** Every server that listed a replica counted towards the quorum.

**Fix.** A quarantined replica does not count. One that lags or is unconfirmed still counts, so that a series of ordinary reboots is not blocked by a log that no repair visits.

**Cost.** No repair reinstates a log without a record, so the reboot of its other servers can stay refused until the log gets its record or is given up.

**Test.** `IncompleteCloneTest.QuarantinedReplicaDoesNotCountTowardsTheQuorumOfAReboot`

**Since replaced or removed:** `IncompleteCloneTest.QuarantinedReplicaDoesNotCountTowardsTheQuorumOfAReboot`. See [the index](../../README.md#tests-that-no-longer-exist).
