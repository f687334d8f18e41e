# After a restore, a forced recovery reused forgotten epochs

**Found by** an independent test of the recovery fixes, model-run.

**How it showed.** A disk was attached again after an etcd backup, while one server was down. The other two were lost, etcd was restored, and `storage recover` continued from the first.
When they returned, the disk read their data instead of the writes since the recovery. With equal epochs, it mixed both. A second recovery preferred such a server, and a former owner
that returned displaced the live one.

**Cause.** The recovery promised the highest epoch that etcd or an answering replica knew. Absent servers and hosts could have the next one or a higher one, and positions are ordered by epoch.

**Fix.** The membership number of a recovery, which [comes from the wall time](../repair/returning-servers-undo-recovery.md), is also a minimum epoch. An election starts above the minimum of every
log of the group. A running owner sends no record below it, and reacquires with its cache intact. The number is a multiple of 1,000,000, so that later replacements keep the minimum,
and a leader whose clock is behind still skips to the next multiple.

**Rejected.** Promising the high epoch on the replicas. An owner takes such a promise on a data log for a successor's and drops its unflushed writes, and the controller takes it for an unrecorded owner's.

The first version also held back a handoff's epoch start, so a guest on a host of an earlier release could not be migrated after a recovery.

**Cost.** The epochs of a recovered disk have 16 digits, which adds about 7 bytes to each position and to each newly written extent of the index. A running VM needs a quorum of all its logs
before it writes to a recovered one. Hosts of earlier releases continue as before, without this protection. Two recoveries with a restore to before the first are ordered only if the leaders' clocks are.

**Tests.** `ForgottenEpochTest`, `MinEpochTest`, and the models `recovery` and `ownership`.
