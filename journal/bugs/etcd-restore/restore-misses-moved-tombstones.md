# After a restore, a deleted VM could not be deleted again if its logs had moved

**Found by** an independent test of the operator's tools, model-run, in a random run.

**How it showed.** `vm delete` had no quorum, and `storage recover` failed with "log was deleted or reconfigured".

**Cause.** The recorded members had been emptied, and the tombstones were on their successors, which a probe did not ask. The
[deletion without a quorum](restore-removed-servers-block-vm-delete.md) also gave up if any server still had a replica, or if the inventory was incomplete,
which the VM's own record can cause when its name was reused.

**Fix.** A probe without a quorum asks all servers for a tombstone, unless a member may return. So does an acquisition without a quorum.
`storage recover` skips a log that has one. A deletion without a quorum deletes the remaining replicas, once every server that is not lost has answered.

**Failed attempt.** With the probe alone, a failed `vm start` created a new ownership log, whose deletion then waited for the deleted disk.

**Cost.** One more request to each server for such a failed probe, and for each log that is recovered.

**Tests.** `MovedTombstoneTest`, `RestoreRunbookTest.DeletedVmWhoseNameWasReused...`, `.DeletedDiskWithTombstones...` and `.ReplicaOnAFormerMember...`

**Since replaced or removed:** `MovedTombstoneTest`, `RestoreRunbookTest.DeletedVmWhoseNameWasReused...`. See [the index](../../README.md#tests-that-no-longer-exist).
