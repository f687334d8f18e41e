# A lost member's flushed writes were given up silently

**Found by** an independent test of the storage side, model-run.

**How it showed.** A write was flushed to two servers. After a power loss one returned on a snapshot, and the other was declared lost. The
disk read the older version with a clean status, and the intact copy was overwritten when it returned. `storage_down_timeout` had the same
effect without an operator.

**Cause.** Reinstatement counted a lost member as an abstention, so two unconfirmed replicas confirmed each other.

**Fix.** A lost member no longer abstains. The log waits for it, or for `storage recover --accept-data-loss`, which reports the loss as
`possible`.

**Cost.** After a reboot beside a lost member, logs without a running owner need that command, and are not rebuilt until then. The random
fault simulation runs it as the runbook's step, only for logs with two replicas outside quarantine, and still checks every flushed write.

**Tests.** `DownTimeoutDoesNotGiveUpTheReplicaThatKnowsMore` and `OperatorEndsTheWaitAndTheReturningReplicaAgrees` in
`quarantine_recovery_test.cc`.
