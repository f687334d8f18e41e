# A damaged shard let two unconfirmed replicas confirm older data

**Found by** the search for other cases of [the corrupt last batch](corrupt-last-batch-read-as-old-data.md), model-run, in the simulation.

**How it showed.** A write was flushed to two servers, and all three lost power. One of the two had a corrupt last batch, and the other a corrupt index.
A takeover succeeded without the write, and nothing reported the loss.

**Cause.** A quarantined replica, or a corrupt shard, abstains, and so completes a quorum of unconfirmed ones.

**Fix.** An unconfirmed replica stores that its restart dropped a batch with one of its writes. Until it is confirmed, it does not count beside an abstention.

That left [the case without a trace](rollback-beside-damaged-shard.md), whose fix also covers this one.

**Cost.** Two optional fields. A power loss that tears a write on one server and damages another needs `storage recover` for the logs of that batch.

**Tests.** `DamagedMemberTest` in `lost_member_test.cc`.
