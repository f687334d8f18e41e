# After a restore, a rollout ended with a host still cordoned

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** The rollout exited with 0, and the host had soaked without a VM.

**Cause.** The controller adopted the cordon from the host, and neither the restored nor the new record held that host, so nothing released
it.

**Fix.** A rollout's cordon is also removed whenever the host enters `soaking` or `done`.

**Cost.** None.

**Test.** `CordonTest.ACordonThatARestoreHasForgottenKeepsItsOwnerUntilTheHostReturnsToService`

**Since replaced or removed:** `CordonTest.ACordonThatARestoreHasForgottenKeepsItsOwnerUntilTheHostReturnsToService`. See [the index](../../README.md#tests-that-no-longer-exist).
