# A recovered disk whose ownership log is gone could not be deleted

**Found by** an independent test of the operator's tools, model-run, in a random run, and reduced to a simulation.

**How it showed.** A server was down while a VM was stopped and deleted with its disks. etcd and the other two servers of a disk were lost. The disk was rebuilt from the
stale replica, and `storage recover` continued it. `disk delete` then always failed with "no known server has its ownership log".

**Cause.** A host made the last acquisition that the replica knows. The controller cannot tell that from a live disk whose ownership log is on absent servers that etcd lacks.
[Rebuilding records beside lost servers](restore-beside-two-lost-servers-hides-vms.md) made the case easier to reach: before, that run deleted the disk.

**Fix.** A recovery gives a log a minimum epoch. `disk delete` accepts a disk whose first log has promised only lower epochs, if a complete search finds no ownership log.
It would have accepted that disk before the recovery, while its log was lost. An owner since then has a higher epoch, and still prevents the deletion. A first version stored the recovery's position in etcd, which a further restore forgot.

**Cost.** The disk still cannot be attached, because that could give it a second ownership log: export it first. [Earlier releases set no minimum epoch](disk-recovered-by-earlier-release-cannot-be-deleted.md).

**Rerun.** With the first version, the script deletes its recovered disk. It still reports a failure, because it accepts no warning and does not empty a server that has another VM's [stale replica](stale-replica-blocks-maintenance.md).

**Test.** `StaleReplicaTest.RecoveredDiskWithoutItsOwnershipLogCanBeDeleted`, and `RestoreRunbookTest.DiskWithAnUnrecordedOwnerSinceItsRecoveryIsNotDeleted` for the guard.

**Since replaced or removed:** `StaleReplicaTest.RecoveredDiskWithoutItsOwnershipLogCanBeDeleted`, `RestoreRunbookTest.DiskWithAnUnrecordedOwnerSinceItsRecoveryIsNotDeleted`. See [the index](../../README.md#tests-that-no-longer-exist).
