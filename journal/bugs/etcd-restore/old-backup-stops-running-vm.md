# The restore of a backup from before an upgrade powered off a running VM

**Found by** an independent test of the control plane, model-run.

**How it showed.** Under an earlier release, one start of a VM was never answered. The VM was stopped in the backup, and started after the upgrade. The restore stopped it.

**Cause.** Earlier releases never clear `has_unanswered_open`, and the flag explained an owner at any epoch. The [earlier fix](restore-stops-running-vm.md) clears it only in the live record.

**Fix.** This release stops a VM with `has_unrecorded_stop`, and clears both flags together. Without that second flag, the first explains only the next acquisition.
The upgraded controller makes that acquisition itself, so every later start has a higher epoch.

**Cost.** If an earlier release's unanswered start takes effect after the upgrade, and follows a failed acquisition, its guest is left running. [Two cases stay open](unanswered-start-in-backup-stops-vm.md).

**Test.** `RestoredOwnershipTest.BackupOfAnEarlierReleaseDoesNotStopAGuestThatStartedAfterTheUpgrade`

**Since replaced or removed:** `RestoredOwnershipTest.BackupOfAnEarlierReleaseDoesNotStopAGuestThatStartedAfterTheUpgrade`. See [the index](../../README.md#tests-that-no-longer-exist).
