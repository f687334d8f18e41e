# The controller deleted the only intact copy of a block

**Found by** an independent test of the storage side, model-run.

**How it showed.** A member was replaced while it was down and the other copy was corrupt. On its return its replica was deleted, and the
block stayed `EIO`.

**Cause.** Only current members were compared.

**Fix.** Before any former member's replica is removed, the members that joined since copy their lost extents from it, with an equal version
and from an included history. Refusing the replacement would leave the whole log with two replicas for the sake of one block.

**Cost.** One new request, and one scan of the new member's index for each move.

**Tests.** `salvage_test.cc`, and `FormerMemberRestoresABlockBeforeItsReplicaIsRemoved` in `lost_member_test.cc`.
