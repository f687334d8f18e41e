# An interrupted recovery could not be repeated

**Found by** an independent test of the storage side, model-run.

**Symptom.** A surviving member restarted while `storage recover` copied a log. The command failed, and every repetition listed no log, while the disk stayed unavailable.

**Cause.** The recovery had stored the new membership, but ended before the new member received it. That member answered as a learner. The plan took it for a missing replica that the
repair would create, and the repair promotes it only beside a trusted quorum.

**Fix.** Without a trusted quorum, a log whose member is a confirmed learner needs a recovery. That promotes the learner with the highest promised epoch, and keeps its copy.

**Test.** `LostDataServerTest.RecoveryIsRepeatedAfterASurvivorHasRestartedDuringTheCopy`.
