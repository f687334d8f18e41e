# An upgrade from version 0.1 adopted the cluster ID of another cluster's host

**Found by** an independent test of the controller's fixes, model-run.

**How it showed.** Two clusters had one ID, and the upgraded one admitted a storage server of the other.

**Cause.** The [adoption of a host's ID](../etcd-restore/etcd-loss-locks-out-hosts.md) took servers with data and without an ID for servers that had lost it. Those of version 0.1 never had one.

**Fix.** Only a server of a release that stores the ID counts.

**Cost.** None.

**Test.** `ClusterIdTest.UpgradeFromVersion1AdoptsNoIdOfAHost`

**Since replaced or removed:** `ClusterIdTest.UpgradeFromVersion1AdoptsNoIdOfAHost`. See [the index](../../README.md#tests-that-no-longer-exist).
