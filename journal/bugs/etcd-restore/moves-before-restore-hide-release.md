# A disk whose replicas had all moved could not be attached after a restore

**Found by** a seed of `fault_simulation`. It was not run on real processes.

**How it showed.** A VM was deleted without its disk, and all three replicas of the disk moved. etcd was then lost, or restored from before the deletion. Every attach
failed with "has an owner that etcd does not record".

**Cause.** The only evidence of the release on storage was the holder of the replicas' promise, which a replacement does not copy.

**Fix.** The label that a new replica receives includes the disk's released epoch. A label with exactly the highest promised epoch shows the release, as etcd's record would have.

**Cost.** Up to three more probes before such a command is refused. Replicas that an earlier release has created lack the epoch. [Moves after a restore](moves-after-restore-hide-release.md)
have their own fix.

**Test.** `MovedDiskRestoreTest`.
