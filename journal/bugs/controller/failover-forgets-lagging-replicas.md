# A new leader reported lagging replicas as current

**Found by** an independent test of the storage side, model-run.

**How it showed.** `degraded_log_count` was 0 after each failover, and a waiting rollout went on. A server that restarted within
`--node-timeout` hid its lag until the next periodic scan.

**Cause.** A replica counted as current unless a scan had found otherwise.

**Fix.** It counts only after a whole scan of this term, and since its shard's start, has listed it. Until then its log is degraded, and it
supports neither a reboot check nor the reset of another shard.

**Cost.** `cluster status` waits up to 2 s for that scan, and the metric of degraded logs rises until it ends.

**Tests.** `NewLeaderNeverReportsALaggingReplicaAsCurrent` and `ServerThatRestartsWithinTheNodeTimeoutIsScanned` in
`replica_health_test.cc`.
