# A server with a hung device was reported as healthy

**Found by** an independent test of the storage side, model-run.

**How it showed.** A frozen server stored none of 125 flushed blocks, with no degraded log, and was never replaced.

**Cause.** A failed listing changed nothing, and no write had a time limit.

**Fix.** The replicas of a shard that fails its listing count as degraded. A shard whose write has been pending for 30 s is reported as
offline, never as damaged, and keeps its engine open. `declare-lost` then moves its server's replicas.

**Cost.** A device that takes 30 s for one write counts as failed.

**Tests.** `HungDevice*` in `replica_health_test.cc`.
