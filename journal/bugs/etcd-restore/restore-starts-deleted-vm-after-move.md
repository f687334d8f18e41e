# A restore booted deleted VMs whose replicas had moved

**Found by** an independent test of the control plane, model-run. After a decommission, a
deletion and a restore, most of the deleted VMs ran and changed their disks.

**Cause.** `probe_leases` stored `is_deletion_started`, failed to fence the disks with an outdated membership, and never reached the line
that cleared `should_run`. The retry took the deletion for its own. A failed `vm start` also put `should_run` back.

**Fix.** The stop is stored before the cleanup begins, and a failed start never sets `should_run`.

**Test.** In `restored_ownership_test.cc`: `DeletedVmStaysStoppedIfItsCleanupIsInterrupted` and `FailedStartDoesNotRestartADeletedVm`.

**Since replaced or removed:** `DeletedVmStaysStoppedIfItsCleanupIsInterrupted`, `FailedStartDoesNotRestartADeletedVm`. See [the index](../../README.md#tests-that-no-longer-exist).
