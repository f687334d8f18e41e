# Replicas that differed without a majority returned either value

**Found** as a limit that the runbook admitted, and reproduced in the simulation.

**Symptom.** After a comparison had reported a conflict, each replica still served its own bytes. The replacement of an absent member copied one side, which then had a majority.

**Cause.** A conflict was only reported, and only by the member that had compared.

**Fix.** Every member of the comparison applies the rules for data of version 0.1 to the versions up to the conflicting one. Reads then compare checksums and fail with `EIO`,
and a copy has no vote. A returning member that makes a majority, or an overwrite, ends that.

**Cost.** Until then, reads of those versions compare all members, and wait while one is down. A difference that no comparison has found yet is still served.

**Tests.** `TiedConflictTest`, and `CopyVerificationTest.ConflictWithoutMajorityIsReportedAndKept`, which had asserted the reads of either value.
