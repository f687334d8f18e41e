# `repairing_log_count` exceeded `log_count`

**Found by** an independent test of the storage side, model-run.

**How it showed.** It was 152 with 108 logs.

**Cause.** It added the sizes of the queues.

**Fix.** It counts distinct logs.

**Cost.** None.

**Tests.** `LogInSeveralQueuesCountsAsOneRepair` in `replica_health_test.cc`.
