# A controller with an empty etcd let a damaged shard start empty at once

**Found by** an independent reading of the controller, model-run, and then shown in the simulation.

**How it showed.** After the loss of etcd, the first server to report had its damaged shard replaced, although no other copy was known.

**Cause.** The search for logs without a record had succeeded over zero servers, so no log seemed to depend on the shard.

**Fix.** A first search needs the listings of two servers, and a server without a record that may have data starts a new one.

**Cost.** None.

**Tests.** `EmptyEtcdResetsNoShardBeforeItKnowsTheLogs` in `storage_restore_test.cc`.
