# A former member's replica was removed although the log was known to be damaged

**Found by** an independent test of the storage side, model-run. The fix in
[former-replica-waits-for-lagging-member.md](former-replica-waits-for-lagging-member.md) made it more likely.

**Symptom.** A block was corrupt on every current copy, and `cluster status` said so. A former member returned with the block intact, and its replica was removed. The block stayed `EIO`.

**Cause.** The removal salvages only the lost extents of an index. The salvage that reads the data of damaged members ran after it.

**Fix.** That salvage runs first, also from a learner that is to be removed, and its failure keeps the replica.

**Cost.** While a log is damaged, such a removal waits until each damaged member has read its whole replica.

**Test.** `LostMemberTest.FormerMemberRestoresABlockThatBecameCorruptAfterItsReplacement`.
