# A salvage copied a lost branch from a former member that ran version 0.1

**Found by** a review of the [fix for corrupt copies](corrupt-copies-vote-for-lost-branch.md), model-run, and reproduced in the simulation.

**Symptom.** A sector without an intact copy was repaired with another write of the same version, and was then read without an error.

**Cause.** Version 0.1 sends no `legacy_sequence`, and the salvage took that for a verified replica. A catch-up already inferred the value.

**Fix.** Both use the same function.

**Cost.** A former member of the second build of 0.1.0 whose log has had only one epoch looks the same. It is kept, and used after its upgrade.

**Test.** `LegacyDataTest.LostBranchOfAFormerMemberThatRunsVersion01IsNotSalvaged`, with a proxy that removes the fields.

**Since replaced or removed:** `LegacyDataTest.LostBranchOfAFormerMemberThatRunsVersion01IsNotSalvaged`. See [the index](../../README.md#tests-that-no-longer-exist).
