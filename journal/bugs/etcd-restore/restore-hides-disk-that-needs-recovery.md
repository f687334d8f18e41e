# A restore hid disks that needed `storage recover`

**Found by** the random fleet simulation, model-run, once it emptied etcd. There is no script.

**How it showed.** A disk that was newer than the backup never reappeared, so `storage recover` could not continue it.

**Cause.** One member of its log was wiped or had an empty shard, and another had rebooted. The scan counted the two replicas as a
quorum that could return, and waited for it. Such replicas form a quorum only after a recovery, which needs the record.

**Fix.** The scan also rebuilds the record without a quorum if two servers have the log, and every member is up or has been replaced.
There is no cost.

**Test.** `UnconfirmedUnknownLogTest`.
