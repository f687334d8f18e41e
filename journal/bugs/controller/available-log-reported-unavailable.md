# Logs with a quorum were counted as unavailable

**Found by** a model-run test, during replica moves. It has no script; it was reproduced on real processes and in the simulation.

**How it showed.** `unavailable_log_count` was nonzero while every server was up and writes committed: for 32 logs at once in a decommission.

**Cause.** Every member that needed a repair counted as absent from the quorum. That included one that had not yet received a membership from etcd, one that lacked only an
uncommitted record, and one that answered 250 ms after the others.

**Fix.** Those members make a log degraded. Only one that is down, offline, untrusted, missing or without a committed record can make it unavailable. The safety checks still require current replicas.

**Cost.** A log that waits for a hung device beside a lost server can count as degraded until that shard goes offline.

**Tests.** `RepairOrderTest.ScanDuringAMoveReportsNoUnavailableLog` and `.LogThatCommitsIsNotReportedAsUnavailable`.
