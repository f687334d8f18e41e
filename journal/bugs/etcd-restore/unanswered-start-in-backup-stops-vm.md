# A backup with an unanswered start can still power off a VM

**Found by** an independent test of the control plane, model-run, and by a review of [its fix](old-backup-stops-running-vm.md).

**How it showed.** The backup shows a stopped VM with an unanswered start, and the VM was started later. The restore flushes and stops it. This release's backup must be from the seconds before the controller has resolved that start.
With an earlier release's backup, the VM must have been started once more, before the upgrade.

**Cause.** The record and the owner's epoch are the same as when the unanswered start takes effect late, after a failover.

**Failed attempt.** The reconciler kept every guest at a later epoch, whatever `has_unanswered_open` said. The expected failure then passed, but this execution broke:
a host is cut off from the controllers while it executes `vm start`. The command fails, and the VM is recorded as stopped. The host returns with the guest, which then stayed running.
`UnansweredCommandTest.GuestOfAFailedStartIsStoppedWhenItsHostReturns` now covers it.

**Still open.** No bound on the epoch separates the two: if a second `vm start` follows one that never arrived, its guest has the very epoch that the first would have had.
The host would have to report which command started the guest, and the record to name the unanswered one. That protocol change was not built, and could not help with an earlier release's backup, which names no command.

**Test.** `RestoredOwnershipTest.BackupWithAnUnansweredStartDoesNotStopTheNextGuest`, an expected failure, for the earlier release's backup.
