# A restore boots a VM that version 0.1 stopped

**Found by** a review in an independent test of the operator's commands, model-run. There is no script.

**How it showed.** In a simulation, the backup shows a running VM, and its ownership log has the plain detachment with which a stop of version 0.1 ends. The restore boots the VM.

**Cause.** That version does not mark a stop in the ownership log.

**Still open.** Storage looks the same after a graceful stop of a host whose guest must restart, so the restored controller cannot tell the two apart. The upgrade steps now include a new backup.

**Test.** `VmStateTest.RestoreDoesNotBootAVmThatTheFirstReleaseStopped`, an expected failure.

**Since replaced or removed:** `VmStateTest.RestoreDoesNotBootAVmThatTheFirstReleaseStopped`. See [the index](../../README.md#tests-that-no-longer-exist).
