# A rollout ignored the lag of misplaced logs

**Found by** an independent test of the storage side, model-run.

**How it showed.** It ran its command while a replica lagged.

**Cause.** It tolerated as many degraded logs as there were misplaced ones, and a log can be both.

**Fix.** The status has `unhealthy_log_count`, and a rollout waits while that is not 0.

**Cost.** One field.

**Tests.** `LagOfAMisplacedLogIsCounted` in `replica_health_test.cc`.
