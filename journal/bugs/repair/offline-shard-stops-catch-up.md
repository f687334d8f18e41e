# An offline shard kept the server's other shards from catching up

**Found by** an independent test of the storage side, model-run.

**How it showed.** Nothing was copied in 70 s, and the lagging replicas counted as current.

**Cause.** One failed shard failed the server's whole listing.

**Fix.** The scan lists each shard by itself. A partial listing remains a failure for the reboot check and for the search for unknown logs.

**Cost.** None.

**Tests.** `OnlineShardCatchesUpBesideAnOfflineOne` in `replica_health_test.cc`.
