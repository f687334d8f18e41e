# A restored VM could not be deleted again

**Found by** an independent test of the control plane, model-run. Two servers of its deleted
ownership log had been replaced since the backup.

**Cause.** The cleanup required a quorum of the restored membership, and a deleted log has no newer one.

**Fix.** A deletion without a quorum also succeeds if every server that is not retired answers, one has a tombstone, and none has a replica.
The disks are fenced as usual.

**Rejected.** Counting retired members toward the quorum: they can return, and the membership may be outdated.

**Test.** In `restored_ownership_test.cc`: `DeletesAVmAgainAfterTwoOfItsServersWereReplaced`.

**Since replaced or removed:** `DeletesAVmAgainAfterTwoOfItsServersWereReplaced`. See [the index](../../README.md#tests-that-no-longer-exist).
