# A member that had missed 32 epochs deleted the last intact copy

**Found by** an independent test of the storage fixes, model-run.

**Symptom.** A member returned after 40 attaches with the only intact copy of a flushed block. It was emptied, and the block read as `EIO` for good.

**Cause.** The fix in [fork-after-many-epochs.md](fork-after-many-epochs.md) empties a replica whose position is older than the remembered epochs. 32 epochs
pass in ordinary use, and nothing checked that the source could supply what the replica had.

**Fix.** A log remembers 4,096 epochs, so such a member catches up in place and repairs its peers. A replica that must still be emptied, also a
forked one, first reads its source and saves its own copies of the source's lost extents in a file.

A lead of the same test had the same kind of cause: the salvage from a former member skipped a forked one entirely. It now copies the versions that
precede the fork.

A [later fix](emptied-member-only-saves-intact-copy.md) returns those copies to the log.

**Cost.** Up to about 40 KiB in a log's index entry and in each page of a comparison. A replica that is copied anew reads its source twice.

**Test.** `MissedEpochsTest` and `ForkedSalvageTest`.
