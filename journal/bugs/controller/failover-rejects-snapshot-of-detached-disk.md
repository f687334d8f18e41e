# A failover rejected the snapshot of a detached disk

**Found by** model-run tests of 0.3.0.

**How it showed.** The controller was killed while it held a detached disk for a seal. The next leader rejected the command, because it "could lack acknowledged writes".

**Cause.** The next leader's acquisition is a takeover from the previous one, and every takeover counted as a loss.

**Fix.** That of [the snapshot behind a migration](snapshot-behind-migration-lacks-writes.md). A command whose group could have no owner at its arrival has no unflushed write to lose, and stores that.

**Cost.** If the disk is detached only after the command's arrival, such a failover still rejects it.

**Tests.** `SnapshotAdmissionTest.FailoverLosesNoWriteOfADetachedDisk`
