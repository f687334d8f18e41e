# A restore booted a stopped VM after a failed start

**Found by** an independent test of the control plane, model-run. The VM was stopped after the backup,
and a later `vm start` had failed at the boot.

**Cause.** The host's detachment replaced the record that said that the VM was stopped, and nothing wrote it again.

**Fix.** A failed start calls `record_stop`, so the reconciliation rewrites the record.

**Test.** In `restored_ownership_test.cc`: `FailedStartKeepsTheStopInTheOwnershipLog`.

**Since replaced or removed:** `FailedStartKeepsTheStopInTheOwnershipLog`. See [the index](../../README.md#tests-that-no-longer-exist).
