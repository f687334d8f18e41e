# A disk that an earlier release recovered without its ownership log cannot be deleted

**Found by** a review of the [fix for this release's recoveries](recovered-disk-cannot-be-deleted.md), model-run, and reproduced in the simulation with a recovery that sets no minimum epoch.

**How it showed.** `disk delete` fails with "no known server has its ownership log". The disk can be exported.

**Cause.** Nothing shows whether the disk's last owner preceded the recovery.

**Still open.** Its replicas look like those of a stopped VM's disk whose ownership log is on absent servers that etcd lacks, and that disk must not be deleted. No code was tried.

**Test.** `RestoreRunbookTest.DiskThatAnEarlierReleaseRecoveredCanBeDeleted`, an expected failure.
