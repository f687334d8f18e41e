# A partial copy of a lost branch accepted the new branch

**Found by** a model-run reading of `specs/copy.pml`, which assumed the case away, and reproduced in the simulation.

**Symptom.** A replica's interrupted catch-up had written versions beyond its position. After an undetected rollback of another member, a new epoch continued from
exactly that position. The replica accepted its appends, and then served sectors of the lost branch.

**Cause.** Only a catch-up compared the copied position with the log's history.

**Fix.** Until it has applied the position from which it has copied, a replica refuses every position that cannot be in one history with that. Its next catch-up saves
and discards the copied versions, also if the source has the new epoch only in its tail. A copy of such a replica inherits the position. A forced recovery clears it on every member.

**Cost.** The new epoch waits for that catch-up. If both remaining replicas have the partial copy, it waits for a forced recovery from one of them,
which the runbook describes.

**Tests.** `LostBranchCopyTest`, and the guard `branch_check` of `specs/copy.pml`.
