# A disk whose replicas all moved after a restore could not be attached

**Found by** a review of [the fix for moves before a restore](moves-before-restore-hide-release.md), model-run, and shown in the simulation.

**Symptom.** The backup has the disk, but not the VM that later used it and was deleted. After the restore, all three replicas move. An attach then fails with "has an owner that etcd does not record".

**Cause.** The controller learns of a release only when a command uses the disk, so the new replicas get the backup's released epoch in their labels, and no holder.

**Fix.** Before it moves the first log of a disk without an owner, the controller probes the replicas, unless a scan has confirmed the recorded end of that log. If they show a release that etcd lacks,
the new replica's label gets that epoch. The record stays unchanged, so a command still searches for an ownership log that has the disk.

| Rejected | Why |
|---|---|
| Accept a promise without a holder | The replicas look the same if they moved while a VM that etcd lacks owned the disk. It would get [a second owner](second-owner-after-etcd-restore.md). |
| Copy the holder | Two hosts could then [hold one epoch](../../decisions/epochs-and-leases.md). |

**Cost.** One more probe before such a move. If it fails, the move proceeds, and that replica lacks the evidence, as does one that is rebuilt on its own server. One replica with it suffices.

**Test.** `StorageRestoreTest.RecordedDiskCanBeAttachedIfAllOfItsReplicasMoveAfterTheRestore`.

**Since replaced or removed:** `StorageRestoreTest.RecordedDiskCanBeAttachedIfAllOfItsReplicasMoveAfterTheRestore`. See [the index](../../README.md#tests-that-no-longer-exist).
