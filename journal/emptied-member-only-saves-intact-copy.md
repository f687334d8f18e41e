# A member that is copied anew only saves its intact copy (open)

**Found** as the remainder of [absent-member-discards-intact-copy.md](absent-member-discards-intact-copy.md).

**Symptom.** A member has the only intact copy of a sector, and has forked or is older than every epoch that its source remembers. Those are 4,096, or as few
as 32 if an earlier build has cut the list. The sector reads as `EIO`, and its data is in an `intact-copies` file.

**Cause.** An equal version may be a write of a lost branch, and a lost extent has no checksum that could tell.

**Possible fix.** Let lost extents carry their checksums. After a known fork, the versions that precede it could be kept without that.

**Test.** The case of 4,200 epochs of `MissedEpochsTest.ReturningMemberRepairsItsPeers` is an expected failure.
