# A single replica of a deleted VM or disk blocked maintenance for good

**Found by** an independent test of the operator's tools, model-run, in a random run with an empty etcd.

**How it showed.** `storage verify`, `check-reboot`, `decommission` and `image delete` failed with "a disk of the group has no record or label", and the VM's other disks stayed hidden.

**Cause.** A server had missed the deletion, and the tombstones were lost. A log with a voter always counted as adoptable, although its disk was gone. The same held for
a clone of a deleted image, and for an ownership log whose disk had got another.

**Fix.** Such a log is orphaned if it cannot regain a quorum: `cluster status` names it, and it blocks only the deletion of its base image. The VM's other disks are
rebuilt as standalone disks, and can be attached unless they have had a later owner.

**Cost.** The replica stays until its server is emptied. A log that still has a quorum [blocks only the commands that could harm it](unadoptable-log-blocks-maintenance.md).

**Test.** `StaleReplicaTest`

**Since replaced or removed:** `StaleReplicaTest`. See [the index](../../README.md#tests-that-no-longer-exist).
