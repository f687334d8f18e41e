# A repair deleted the ownership log of an attached disk

**Found by** an independent test of the control plane, model-run. After an interrupted `vm
create`, a takeover and a server restart, the host closed the export and dropped its dirty data.

**Cause.** `disk attach --takeover` did not complete the interrupted deletion, so the log got an owner and kept `is_deletion_started`. The
repair then completed the deletion without the group's lock.

**Fix.** Every open first completes an interrupted deletion. The repair deletes nothing: it asks `DeletedLogCleaner`, which acts only on a
tombstone, under the lock, and not while an owner answers.

**Test.** In `restored_ownership_test.cc`: `RepairKeepsAnOwnedLogWhoseDeletionHadStarted` and
`RepairKeepsTheOwnershipLogOfADiskThatWasTakenOver`.
