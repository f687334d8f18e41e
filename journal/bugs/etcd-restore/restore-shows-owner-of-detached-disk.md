# A disk that was detached after the backup showed an owner after the restore

**Found by** an independent check of the documents, model-run. It has no script; the simulation reproduced it.

**How it showed.** `disk list` named the old host as the owner until the next command on the disk.

**Cause.** The host no longer reported the disk, so the controller took it as lost in a crash, and did not read its ownership log.

**Fix.** The reconciler reads the log of such a disk, and records a detachment that it shows. That also covers a leader that fails before it records
one. It first [acquires the disk itself](../../decisions/known-log-end.md#a-known-end-that-a-restarted-host-outdated). A later owner must confirm that it lacks the disk, because a graceful restart also detaches.

**Cost.** One probe for each standalone disk that leaves a host unexpectedly, and an acquisition if it was detached.

**Test.** `ShowsNoOwnerOfADiskThatWasDetached` in `tests/simulation/controller/restore_test.cc`.
