# A fork that was older than 32 epochs overwrote flushed data

**Found by** an independent test of the storage side, model-run.

**Symptom.** A lost member returned 40 ownership changes after a forced recovery. Its lost branch replaced later flushed writes on all replicas.

**Cause.** A position before the oldest remembered epoch counted as a prefix of the history.

**Fix.** When the list of epoch ends is full, such a position is unknown. A catch-up empties that replica, and a comparison leaves it out. A shorter
list has dropped nothing, and only data of version 0.1 precedes it.

A partly copied replica had the same fault: its position was a true prefix, but its pages came from the lost branch. Its cursor now stores the
source's position, which the next catch-up checks in the same way.

**Cost.** A replica that has missed more than the remembered epochs is copied whole, and not only where it changed.
[Their number is now 4,096](absent-member-discards-intact-copy.md).

**Test.** `MissedEpochsTest.ForkIsCopiedAnew` and `LostBranchCopyTest.PartialCopyIsDiscardedByACatchUp`.
