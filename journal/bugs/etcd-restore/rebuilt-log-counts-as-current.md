# The replicas of a rebuilt log counted as current before any scan

**Found by** a fleet simulation, model-run, once [its image was rebuilt](restore-never-adopts-rebooted-image.md) and no longer kept the inventory incomplete.

**How it showed.** After a loss of etcd, a damaged shard was replaced early, although another member of its logs was unconfirmed.

**Cause.** A log whose record was rebuilt from a label had no lagging member until the next scan, and a synchronization without a quorum marks none.

**Fix.** All members of such a log lag until a scan or a synchronization has found them current.

**Cost.** It counts as degraded until then.

**Test.** `EtcdLossWithoutQuorumTest.DiskIsRebuiltBesideAServerWhoseShardsAreAllDamaged`, whose `declare-lost` needs the shard to be still offline.

**Since replaced or removed:** `EtcdLossWithoutQuorumTest.DiskIsRebuiltBesideAServerWhoseShardsAreAllDamaged`. See [the index](../../README.md#tests-that-no-longer-exist).
