# A recovered disk whose ownership log is gone cannot be deleted

**Found by** an independent test of the operator's tools, model-run, in a random run (`fuzz3.py`, seed 1300), and reduced to a simulation.

**How it showed.** A server was down while a VM was stopped and deleted with its disks. etcd and the other two servers of a disk were lost. The disk was rebuilt from the
stale replica, and `storage recover` continued it. `disk delete` then always failed with "no known server has its ownership log".

**Cause.** A host made the last acquisition that the replica knows. The controller cannot tell that from a live disk whose ownership log is on absent servers that etcd lacks.
[Rebuilding records beside lost servers](restore-beside-two-lost-servers-hides-vms.md) made the case easier to reach: before, that run deleted the disk.

**Still open.** Accepting the host's word that it has no such group would let a command delete, or give a second ownership log to, the disk of a stopped VM on those servers.
No code was tried. The disk can be exported, and keeps its name, its space and its base image. It can be deleted before `storage recover`.

**Test.** `StaleReplicaTest.RecoveredDiskWithoutItsOwnershipLogCanBeDeleted`, an expected failure.
