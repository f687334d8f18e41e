# After a restore, returning servers undid a forced recovery

**Found by** an independent test of the storage and restore fixes, model-run.

**How it showed.** A log moved twice after an etcd backup. Its servers went down, etcd was restored, and `storage recover` continued the log from a stale replica.
When the servers returned, the controller removed the recovered replicas, with all writes that had been flushed since. After one move, the repair never ended.

**Cause.** The recovery added 2 to the recorded membership number. The absent servers had that number or a higher one, which the controller took for a successor.

**Fix.** The new number is at least the leader's wall time in milliseconds, and in microseconds since it [also bounds the epochs](../ownership/recovery-reuses-forgotten-epochs.md).

**Cost.** 7 more bytes for a recovered log in layouts and requests. Recoveries by earlier releases keep their numbers. Two recoveries of one log with a restore between
them are ordered only if the leaders' clocks are.

**Test.** `ReturningMembersTest`
