# Corrupt copies voted for the lost branch of version 0.1

**Found by** an independent test of the storage side, model-run.

**Symptom.** Version 0.1 had left a fork in which both branches wrote a sector with the same version. Both true copies were corrupt. Reads returned the lost branch's bytes, and the repair spread them.

**Cause.** `select_legacy_version` counted a lost extent as a vote for any intact version with its sequence. Two other places assumed the same:
a comparison without all members repaired a corrupt copy from the forked replica, which then outvoted the intact third; and a salvage copied from a former member that had never been verified.

**Fix.** In data of version 0.1, an equal sequence is no evidence. A page now carries the stored checksums of its corrupt blocks, and a corrupt copy supports only bytes that match. Otherwise it is a rival without a vote.
A verified replica that has lost a version does not end these rules for it. A salvage from an unverified replica copies only blocks that match the stored checksum.

**Rejected.** Ignoring the votes alone makes every sector with one intact copy a conflict, also without a fork.

**Cost.** A lost extent, a block that several extents share, and a peer of an earlier release supply no checksum. Unverified data of version 0.1 whose only intact copy has no other support therefore reads as `EIO`,
although it may be right. The replica that has it keeps it, also as a former member, unless it is [copied anew](../../../docs/internals/repair.md#limits).

**Tests.** `LegacyDataTest`: `CorruptCopiesDoNotVoteForTheLostBranch`, `CorruptCopyIsNotRepairedFromTheLostBranchWhileTheThirdIsDown`, `LostBranchOfAFormerMemberIsNotSalvaged`,
`SalvageThatReadsDataCopiesOnlyBlocksWithTheStoredChecksum`. `OnlyIntactCopyIsReadAndRepairsTheOthers` covers the case without a fork.
