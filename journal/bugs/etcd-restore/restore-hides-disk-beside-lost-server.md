# After a restore, a disk beside a lost server stayed hidden

**Found by** the fleet simulation's fault `etcd_loss`, model-run.

**How it showed.** One server had rebooted, and another was powered off and declared lost, or all of its shards were damaged. A disk that etcd lacked
"does not exist", so `storage recover` could not continue it.

**Cause.** The [earlier fix](restore-hides-disk-that-needs-recovery.md) waited for every member that was neither up nor replaced.

**Fix.** It waits only for a member that is down and not lost.

**Cost.** None.

**Tests.** `EtcdLossWithoutQuorumTest.DiskIsRebuiltOnceTheAbsentServerIsDeclaredLost` and `DiskIsRebuiltBesideAServerWhoseShardsAreAllDamaged`

**Since replaced or removed:** `EtcdLossWithoutQuorumTest.DiskIsRebuiltOnceTheAbsentServerIsDeclaredLost`, `DiskIsRebuiltBesideAServerWhoseShardsAreAllDamaged`. See [the index](../../README.md#tests-that-no-longer-exist).
