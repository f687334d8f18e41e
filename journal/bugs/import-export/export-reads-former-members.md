# An export directly after an etcd restore returned old data

**Found by** a review of the controller's probes, model-run, and reproduced in the simulation.

**How it showed.** Two members of a log were replaced after a backup, and kept their replicas. After the restore, an export that preceded the first replica scan succeeded with the data from before the last write.

**Cause.** The probe accepted a quorum of the recorded members although one of them had a newer membership. The checks of leases and epochs use the same probe.

**Fix.** The probe adopts the newer membership, as the scan does, and is repeated with it.

**Cost.** One more probe for each adopted membership. The command fails if the current members have no quorum.

**Test.** `RestoreRunbookTest.ExportDirectlyAfterARestoreIgnoresAQuorumOfFormerMembers`

**Since replaced or removed:** `RestoreRunbookTest.ExportDirectlyAfterARestoreIgnoresAQuorumOfFormerMembers`. See [the index](../../README.md#tests-that-no-longer-exist).
