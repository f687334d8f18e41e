# After a restore, `storage recover` gave a running VM's disk a second ownership log

**Found by** an independent test of backup and restore, model-run.

**How it showed.** A disk joined a VM after the backup, and all servers of its previous ownership log were removed. After the restore, `storage recover` created that log again.
The VM got no record, and its disk could be attached or deleted while it ran. If the previous log was that of a deleted VM, that VM could be started on the disk.

**Cause.** Only a tombstone showed that a recorded log was deleted, and the tombstones had left with their servers.

**Fix.** Before it recovers an ownership log, the command searches for an unrecorded ownership log of one of its disks with a higher epoch. A disk gets that only after the deletion of the previous one.
The command then writes tombstones instead, rebuilds the missing records and plans again. A successor without a quorum counts only if its epoch has reached that of the data logs.
The record must have an epoch: see [recovery-deletes-rebuilt-vm.md](recovery-deletes-rebuilt-vm.md).

**Cost.** One more listing of all servers when an ownership log needs recovery. The search cannot find a successor whose servers are all down or unknown to etcd.

**Test.** `SupersededOwnershipLogTest`. `LostTombstoneTest.StaleReplicaOfAnEarlierOwnershipLogDoesNotPreventTheRecoveryOfAVm` guards the opposite order.

**Since replaced or removed:** `SupersededOwnershipLogTest`. See [the index](../../README.md#tests-that-no-longer-exist).
