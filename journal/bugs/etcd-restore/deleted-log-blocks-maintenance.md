# One stale replica blocked all maintenance

**Found by** an independent test of the storage side, model-run.

**How it showed.** After a rollback, `verify`, `check-reboot`, `decommission` and `image delete` were refused for good.

**Cause.** The replica of a deleted disk had neither a record nor a tombstone on another server, and could not be adopted without a quorum.

**Fix.** Such a log is named in `cluster status`, and blocks only the deletion of its base image and the steps that discard a shard's files.
It is never deleted, because it may be a last copy. One with a replica outside quarantine is adopted, for `storage recover`.

**Cost.** The replica keeps its space until its server is emptied.

**Tests.** `ReplicaOfADeletedDiskBlocksOnly*` in `storage_restore_test.cc`.

**Since replaced or removed:** `ReplicaOfADeletedDiskBlocksOnly*`. See [the index](../../README.md#tests-that-no-longer-exist).
