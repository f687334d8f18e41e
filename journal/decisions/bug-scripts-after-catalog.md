# The bug scripts after the catalog

**Problem.** Each earlier bug has a script that runs the unchanged programs. The catalog, the declared platform and pending commands changed the contract that some of them assume.
A script can then fail without a bug, or pass without reaching its trigger. So every failure was read, and so was the result of every script that passed.

## Results

These are model-run results of 141 scripts: the 20 for the lost data, wrong answers and unavailable data that 0.2.0 still had, and the 121 for the bugs that it had fixed.
Seven ran at a time, on a shared 32-core virtual machine at a load average of 55 to 255.

| Commit | Pass | Wrong result | Setup failed |
|---|---|---|---|
| `7f00ac3e` | 137 | 1 | 3 |
| `01a6735d` | 137 | 0 | 4 |

The 20 passed in both runs. The wrong result was a regression: `graceful_restart_during_failover`, [fixed](../bugs/host/graceful-restart-during-failover.md#the-same-symptom-with-the-catalog) in `01a6735d`.
It passed when it was repeated without the fix, so the cause came from the code, and a variant that cuts the leader off from storage then failed without the fix and passed with it.

Three setup failures are those of the next section. The fourth was `soak_blames_crash_elsewhere`, in the sixth of its eight rounds, at a load average of about 200. It ignores the result of
a migration, and a VM was not on the host where it expected it. An abort or a refusal under that load would explain this, but the logs were gone, so the cause is not confirmed.
The script passed in the first run and in six repetitions, as it did in three with 0.2.0 beside them.

## Scripts that no longer apply

Their setup fails in both runs. [Variants of the first two](restore-property.md#the-earlier-failing-inputs) pass on real processes.

| Script | Why | Tests that are as strict |
|---|---|---|
| `restore_during_log_creation` | It freezes all servers, and waits for etcd to have the records of half-created logs. etcd now gets no record that storage has not committed. | `StorageRestoreTest.LogThatWasBeingCreatedIsFoundAfterItsMoves` and `.OwnershipLogThatWasBeingCreatedMayHaveBeenDeleted` |
| `restore_starts_deleted_vm` | It freezes all servers to hold a VM in `starting`, which the start no longer reaches. It also expects the deleted VM to reappear, stopped. | `RestoredOwnershipTest.DeletedVmStaysDeletedWithAnyBackupOfItsFirstStart` |
| `repair_deletes_live_ownership_log` | It takes a disk over after a crash has interrupted `vm create`. The next leader completes that command, so the takeover is rejected: the disk belongs to the VM. | `RestoredOwnershipTest.RepairKeepsTheOwnershipLogOfADiskThatWasTakenOver` and `.RepairKeepsAnOwnedLogWhoseDeletionHadStarted` |

## Scripts that pass without reaching their trigger

| Script | Why | What still checks the case |
|---|---|---|
| `failed_stop_reboots_guest` | It kills two of three servers, so the read-only catalog rejects the stop before it reaches the host. | `RestartInOutageTest.StopEndsTheGuestAtOnceAndCompletesWhenStorageReturns`. With only the host cut off from those servers, the script's stop was pending, and completed without a reboot. |
| `stop_hangs_after_pending_detach` | The same, for a detachment | `RestartInOutageTest.PendingStopDoesNotDelayTheExit`. With only the host cut off, the daemon exited 0.2 s after `SIGTERM`. |
| `second_owner_after_etcd_restore` | The restore forgets no VM, so its record refuses the attachment. The same holds for the scripts `restore_*`, which now check only that nothing is undone. | `HiddenOwnershipLogTest.DiskGetsNoSecondOwnerAfterTheCatalogHasLostItsVm`, after a lossy recovery of the catalog |

In the first run, `pause_grows_with_vcpus_and_disks` (6 refusals) and `reboot_during_migration_hangs` (40 aborts) completed no migration. Both had the same outcomes with 0.2.0 at that load.
In the second, the former completed 3 of 6, with pauses of at most 229 ms.

## A script that passes with a weaker result

`returning_member_loses_writes` flushes a write to two servers. After a power loss, one is rolled back without a witness, and the operator declares the other lost.
Version 0.2.0 waited for `--accept-data-loss`, and read the flushed version when that server returned. Now the declaration starts the [automatic recovery](known-log-end.md), and the disk
reads the older version. The returning server saves the write, and the status names the disk, which the script accepts.

This is the cost of needing only `declare-lost` after a power loss, and is among the [rollbacks that are not detected](../../docs/concepts/quarantine.md#what-is-not-detected).
`ReturningLostServerTest.AcknowledgedWriteIsSavedAndTheStatusNamesItsDisk` tests it. Without the command the log still waits: `QuarantineRecoveryTest.DownTimeoutDoesNotGiveUpTheReplicaThatKnowsMore`.
A corrupt last write does stop that recovery: with `declare-lost` added, `corrupt_last_batch_read_as_old_data` still had its attachment refused.

## Wrong guess: six more would not apply

| Script | Why it still applies |
|---|---|
| `failed_shutdown_takes_effect_later` | The shutdown of a frozen QEMU is rejected, and has no later effect. |
| `delayed_fence_drops_writes` | The takeover is rejected, and the owner keeps its disk and its unflushed write after the 20 delayed requests. |
| `recover_after_controller_restart` | `storage recover` succeeds, and all six disks have their data. |
| `restore_old_backup_during_upgrade`, `unverified_replicas_return_old_data`, `upgrade_repairs_from_lost_branch` | They upgrade a running version 0.1, which is no longer supported, but works for them. |

The last two guard stored data, so they were also run with every node of 0.1 stopped before the first new one started:

| Stored data | Result | Tests that need no daemon of 0.1 |
|---|---|---|
| Two replicas lack a flushed extent, and the third is down. | The attachment was rejected, because the catalog's creation waits for that server. After its return, the read had the flushed version. | `LegacyDataTest.TwoIncompleteReplicasWaitForTheThirdExceptForLaterWrites` |
| One replica has a lost branch. | No replica was overwritten. The block read as `EIO`, and the log counted as damaged. | `LegacyDataTest.NewerVersionOnOneReplicaIsAConflictUntilAnOverwrite` |

## After the merge of f59c5a9

At `230ec12e`, with up to ten at a time and a load average of 30 to 140, 134 of the 141 passed. The 8 scripts for libvirt domains passed at `a34492b9`, with libvirt 9 and 11.
At `3d21efdf`, two of those failed once in their setup and passed when repeated: `qemu-img` could not time a key derivation, and a destination's QEMU closed its monitor during `virsh migrate`, for an unknown reason.
The three scripts that no longer apply failed in their setup, as before. The other four:

| Script | Result | What checks the case |
|---|---|---|
| `large_writes_never_converge` | A regression: admission took the flush of a whole 4 MiB write as the commit latency. It passes since `0cc3ac46`, but the transfer takes about 40 s, against 16 s at `00866bfb`. | `PauseTest.TransferIsAdmittedBetweenLargeWrites` |
| `pause_grows_with_vcpus_and_disks` | Four of six migrations aborted at 261 to 270 ms. In two repetitions, all were refused without a pause, which passes. It was marginal in 0.2.0 too. | Nothing. No pause reached 300 ms. |
| `second_owner_after_etcd_restore` | Its setup expects a new disk on the three newest servers, and placement is now more random. | The test in the table above |
| `restore_old_backup_during_upgrade` | Its setup runs servers of version 0.1 beside a current controller, which is no longer supported. | `test_upgrade.py`, from 0.2.0 |

## Before release 0.3.0

At `8ada399e`, six at a time at a load average of 60 to 150, 144 of 151 scripts passed: those above, and those for libvirt domains and drains. Four of the other seven no longer apply,
as before: the three in [that table](#scripts-that-no-longer-apply), and `restore_old_backup_during_upgrade`.

| Script | Result | What checks the case |
|---|---|---|
| `host_power_off_hides_dead_vm` | Its setup signals only the children of `handoff-host`, and QEMU is now a child of the daemon. | A variant that signals all descendants passes. |
| `io_error_guest_paused_through_memory_copy` | Its setup fills the pool to pause another disk's guest. The filling disk is now refused first, and the guest continues. | A variant with `--refuse-first all` passes. |
| `large_writes_never_converge` | Its transfer was refused, with a commit latency of 117 ms. It passed three times at a lower load, in 40 to 41 s, against 16 s at `00866bfb`. | `PauseTest.TransferIsAdmittedBetweenLargeWrites` |

Four of the five scripts for fleets pass. `tls_reconnect_burst` failed on an earlier commit and was not repeated: all or nearly all of its 11,000 clients connect, but with 2.0 to 3.3 attempts each against its limit of 2.

At `09d61b0d`, the setup of `returning_domain_crashes_host` failed in 3 of 35 runs on the loaded machine, because `virsh migrate` lost its destination. Three such failures on two saturated CPUs
had their logs kept, and each was a safe abort for the pause deadline.
