# Replicas that were left over after an etcd restore stayed for good

**Found by** a model-run reading of the replica scan, and reproduced in the simulation.

**Symptom.** A former member that had been down during its replacement, or a learner that was newer than the backup, kept its replica and its space. No status showed it.

**Cause.** Only the log's record lists the replicas to remove. The scan added one to that list only if it was untrusted, as after a rollback.

**Fix.** The scan adds every replica outside the membership. It is removed like any other: once the members are current, and after they have salvaged from it.

**Tests.** `StorageRestoreTest.ReplicaWhoseRemovalWasPendingIsRemoved` and `.LearnerThatTheBackupLacksIsRemoved`.
