# An image was not rebuilt beside a lost and a rebooted server

**Found by** an independent test of the storage side, model-run.

**Symptom.** After one server was lost and another had rebooted, an image's log stayed unavailable until `storage recover`. So did that of a disk
that was created less than one scan before the failure.

**Cause.** A final position replaces the vote of a server that is down only once it is known not to be from an outdated backup of etcd.
The scan checked that against a field that images do not use, and the creation of a log did not count.

**Fix.** An image's sealed position always counts, because no writer can follow it. So does the position of a log that the leader has allocated itself.

**Tests.** `RebootedMemberTest.ImageIsReinstatedOnTwoServersByAnyLeader` and `NewDiskCanBeAttachedOnTwoServers`.
