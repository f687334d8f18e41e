# After a restore, a deleted disk without two of its servers prevented the deletion of its VM

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** `vm delete` had no quorum, `storage recover` changed nothing, and the disk and the lost servers could not be deleted.

**Cause.** The deletion of an ownership log fences each disk's first log at a quorum. A tombstone counted as one vote, although it proves that the
disk is deleted. If the log had moved before its deletion, no recorded member had one.

**Fix.** A disk needs no fence and no recovery if a member has a tombstone, or if the [search of all servers](restore-removed-servers-block-vm-delete.md)
finds one and no replica. If no tombstone is left, `storage recover` continues the log, as before.

**Cost.** A fence that has no quorum probes the servers before it fails.

**Test.** `DeletedDiskWithoutQuorumTest`, with two or three removed servers, a moved log and a failed start.

**Since replaced or removed:** `DeletedDiskWithoutQuorumTest`. See [the index](../../README.md#tests-that-no-longer-exist).
