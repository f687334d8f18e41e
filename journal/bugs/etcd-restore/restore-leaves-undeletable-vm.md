# After a restore, a VM whose disk had been deleted could not be deleted

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** After a failed `vm start` or `vm create` on a disk that had reappeared, `vm delete` always failed with "the log was deleted".
The disk's unavailable log then blocked rollouts and storage reboots.

**Cause.** The start gave the VM a new ownership log. To delete that log, the controller acquires the group, which recovers every data log.

**Fix.** If its acquisition finds a deleted log, the controller repeats it without the deleted disks. A log that only lacks a quorum is never left
out, because a detachment promises that the logs are recovered; `storage recover` continues it, also without any replica.

**Cost.** None.

**Tests.** `tests/simulation/controller/deleted_disk_test.cc`.
