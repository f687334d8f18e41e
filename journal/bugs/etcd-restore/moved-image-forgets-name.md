# A deleted image takes its successor's name once the replicas of the renamed successor have moved

**Found by** an independent test of backup and restore, model-run.

**How it showed.** A server missed the deletion of the image `base`, which was imported again. etcd and the tombstones were lost, and a clone was in use, so the new image became `recovered-ID`.
Its three servers were decommissioned, and the stale server returned. After `storage recover`, a new clone of `base` read the deleted data. Existing clones keep their image.

**Cause.** [The comparison of creation times](deleted-image-takes-name-beside-running-clone.md) takes the successor's original name from its replicas' labels. A replica that is copied after the renaming has the new name in its label.

**Still open.** No fix was attempted. The original name would have to survive in the image's record and in the labels of new replicas.

**Test.** `HiddenSuccessorTest.DeletedImageDoesNotTakeTheNameOfARenamedImageWhoseReplicasMoved` is the expected failure.

**Since replaced or removed:** `HiddenSuccessorTest.DeletedImageDoesNotTakeTheNameOfARenamedImageWhoseReplicasMoved`. See [the index](../../README.md#tests-that-no-longer-exist).
