# After a restore, an image without a quorum blocked maintenance for good

**Found by** the fleet simulation's fault `etcd_loss`, model-run.

**How it showed.** One server had rebooted and another was emptied. `storage verify`, `check-reboot`, `decommission` and `image delete` were refused for good,
and `cluster status` had no warning.

**Cause.** An image that etcd lacks and that has no clone needs a quorum to show where its logs end. Its two replicas counted as enough to regain one, although
one of them was unconfirmed, and `storage recover` needs a record.

**Fix.** It is treated like an image with too few replicas: `cluster status` names it, its replicas stay, and it blocks no command. It is rebuilt if the server returns.

**Cost.** Unless [its label has the ends of its logs](restore-never-adopts-rebooted-image.md), it must otherwise be imported again, or come from a backup of etcd that has it. An unconfirmed replica may have been rolled back, and would give a truncated image.

**Tests.** `EtcdLossWithoutQuorumTest.ImageWithoutACloneIsNamedAndBlocksNoCommand` and `ImageIsRebuiltIfALostServerReturns`

**Since replaced or removed:** `EtcdLossWithoutQuorumTest.ImageWithoutACloneIsNamedAndBlocksNoCommand`, `ImageIsRebuiltIfALostServerReturns`. See [the index](../../README.md#tests-that-no-longer-exist).
