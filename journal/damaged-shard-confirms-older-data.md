# Open: a damaged shard lets two unconfirmed replicas confirm older data

**Found by** the search for other cases of [the lost member](returning-member-loses-writes.md), model-run, in the simulation. It has no script.

**How it shows.** A write is flushed to two servers, and all three lose power. One of the two has a corrupt last batch, and the other a corrupt index.
A takeover succeeds without the write, and nothing reports the loss.

**Cause.** A quarantined replica, or a corrupt shard, abstains, and so completes a quorum of unconfirmed ones.

**Not fixed.** Both copies are gone, so only the silence can be removed. Without the abstention, every power loss that damages or rolls back one server
would need `storage recover --accept-data-loss`, although one server's quarantine is promised to end by itself. A replica that has dropped a batch with a valid
header could remember that, and refuse to count beside an abstention. That would leave only an unwitnessed rollback.

**Tests.** `CorruptLastBatchBesideADamagedShardIsNotReadAsOlderData` in `lost_member_test.cc` is expected to fail.
