# Tests that the catalog, the platforms and pending commands replaced

A model that wrote none of these changes read every changed or deleted test and SPIN model since `1200ce2`. It checked that a test became weaker only where its
contract had changed. `git show 1200ce2:PATH` has the old tests.

## What had become weaker

| Test | Change | Now |
|---|---|---|
| `HalfFullLearnerTest` | It restarted two servers, which hid a bug: a catch-up failed on an idle connection to a peer that had rebooted, and `storage recover` failed with it. | The restarts are gone. `call_peer` repeats such a request, in place of the two callers that did so. `RecoveryKeepsItsPartialCopy/1` fails without that. |
| `ExportDirectlyAfterARestoreIgnoresAQuorumOfFormerMembers` | Its successor let a scan precede the export. | `FormerMembersTest` has the original steps, and the same after a lossy recovery of the catalog, which refuses the export. |
| `JointMembershipRestoreTest` | Both variants were gone, because an edit of etcd is overwritten. | Both commit their edit to the catalog. |
| `InterruptedRebuildTest`, `FullServerTest` | Byte counts were rounded to MiB. | They are exact, without the catalog's bytes. The remaining bytes of a rebuild may exceed the disks' by the catalog's size. |
| `RebootedServersWaitForAMissingShard...` | It read a counter instead of trying the takeover. | It does both. |
| `RestartInOutageTest` | A partition replaced two dead servers. | `RestartBesideTwoDeadServers...` has the original fault. |
| `NoControllerLeadsOrWritesUntilABackupIsRestored` | The catalog now overwrites a damaged record, but nothing covered an etcd of version 0.2. | `CatalogUpgradeTest.NoControllerLeadsOrWritesWhileARecordIsDamaged` |
| `FailedStartKeepsTheStopInTheOwnershipLog` | Deleted, although its contract holds | `FailedStartKeepsAStopThatTheBackupLacks`, with the same body |
| `HostsStoreNoClusterIdThatOnlyEtcdHas` | It no longer checked the host's cluster ID. | It does. |

## One promise is narrower than in 0.2.0

`FinalPositionOfARestoredBackupConfirmsNothing` got a wait of 2 s, in which an idle host learns the catalog's position. Without it, the takeover succeeds and lacks a
flushed write, where 0.2.0 waited. The test has an etcd restore, a rolled-back server, an absent server and a crashed owner, all within one report interval of the attach.
Every node that answers then has the positions that it would have in `DetachedDiskCanBeAttachedAfterARebootDuringAFailover`. Version 0.2.0 waited in both, which was
the known issue `storage_reboot_blocks_takeover`. Only the owner's silence differs, and a rule that waits for every host would stop a site for one dead host.

The case is thus the one that [the catalog's model](catalog-model.md#limits) excludes. The fault model did not list it, and the catalog's page spoke only of lost commands.
Running it also showed two more effects:

- The second owner reuses the first one's epoch. When the third server returned, it did not count as forked, and an export read the lost write again.
- That server saved the catalog's lost transactions, but `cluster status` had no warning.

The fault model now states the case, and the status names the catalog. `UnwitnessedRestoreAndRollbackAreReportedWhenTheThirdServerReturns` has the original timing.
An epoch from the wall clock at such a reinstatement would make the disk's fork visible too. It was not tried.

## Changes that follow from a contract

| Tests | Change |
|---|---|
| `DrainContentionTest.StopTakesEffect...` | The failover follows after 200 us instead of 10 us, because a command is recorded after a probe. `CrashedLeaderTest` covers the earlier times. |
| `VmStateTest.AlertFollowsTheDestination...` | 3 s instead of 20 s, because the controller resolves the doubt after 10 s |
| `OwnershipLogDeletionTest`, `InterruptedRecoverTest`, `RepeatedCreationWaitsForTheFirstOne` | Other setups reach the same races, which a completed command or the catalog's recovery would now precede. |
| `test_a_refusal_in_an_outage_leaves_a_reading_guest_running` | Its guest repeats reads, so it may be stopped briefly. The earlier kind of guest is refused. |
| Random runs | New fault kinds change what each seed selects. No test pins the seed of a past failure. A query is not judged while the catalog is read-only after a restore that no node could witness. An unfinished import may need `storage recover`. |
| Counts of logs and replicas | They include the catalog. |
| `InterruptedCloseTest.CreationAfter...` | A leader that stops within 10 ms may not have stored the deletion. The original assertions then apply. |
| `test_the_third_server_brings_the_catalog_back` | An unconfirmed VM is `unknown`. The former comparison follows the confirmation. |

## Accepted, but less strict

| Test | Change | What it no longer detects |
|---|---|---|
| `test_memory_and_descriptors_stay_constant...` | The servers may grow by 12 MiB instead of 4 MiB in 1,000 migrations. The median of ten intervals must stay below the former rate. | Up to 12 MiB of their growth that falls into at most four intervals. See [below](#the-memory-test). |
| The promise check | A takeover that was reported as pending may end an owner, with its unflushed writes, as the contract allows. | The exception lasts until that takeover's host owns the disk, even if the command has been rejected meanwhile. Until then, it would hide an owner that ends without a cause. Flushed writes are still checked. |

### The memory test

The original allowed each process less than 4 MiB of growth in `RssAnon` over 1,000 failed migrations, after a warm-up of 100. Each migration now appends to the
catalog's log, and the servers exceed that limit. They grow in steps of about 3.5 MiB. **The cause is not established**: it may be the index's memtable, or huge pages of bulk memory.

| Measurement | Servers | Controller | Hosts |
|---|---|---|---|
| Migrations 100 to 1,100, one run | 7.1 to 7.9 MiB, in two steps | 2.4 MiB | 0.9 to 1.1 MiB |
| The same with compaction copies of 32 KiB instead of 128 KiB | 5.6 to 6.2 MiB. The first step remains. | 2.4 MiB | 0.8 to 1.5 MiB |
| Migrations 800 to 5,600, one run of an earlier build, one disk for each VM | 5 to 6 MiB | 12 MiB | 11 to 17 MiB, not explained |
| The new test, 10 runs, all passed: total | 4.2 to 6.4 MiB | 2.3 to 2.7 MiB | At most 1.6 MiB |
| The same: median for 100 migrations, limit 409.6 KiB | 58 to 216 KiB | 246 to 292 KiB | At most 86 KiB |

The controller's growth is steady, which fits its records of the latest 20,000 migrations. No run was long enough to show that any process stops growing.

The first attempt was a wrong guess: that the catalog's first compaction causes a single step, which a warm-up of 1,200 migrations would cover. It failed 7 of 10 runs.
In the first five, a process of 15 MiB, probably the controller, grew by 4.4 to 4.8 MiB. In two more, one of 18.5 MiB, a host or a server, grew by 4.0 and 5.0 MiB.

A model that did not write the replacement reviewed its code and these measurements, and injected no leak. **It is less strict than the original.** The workload, the
descriptor limit and the limit of the controller, the hosts and the guests are the same, and a steady leak of 4 KiB for each migration still fails in any process. In a
server, a leak that becomes resident in large steps can pass. For example, one 4 KiB block of huge pages for each migration makes two steps of 2 MiB, which the median
ignores. The test thus cannot tell the servers' own steps from a leak. Only the long run, with about 1 MiB for each 1,000 later migrations, suggests that they are none.

The ten runs allowed 16 MiB for the controller and the servers. The present limits are the review's proposal, which those runs also meet.

## Successors

A name without a suite is in the same suite. Tests that kept their steps under a new name are listed too.

| Test of `1200ce2` | Successor |
|---|---|
| `RestoreTest`: `RebuildsRecords...`, `KeepsAServerThatOnly...` | `KeepsRecordsWhoseServerIsDeadAndNotInTheBackup` |
| `RestoreTest`: `KeepsAnImageWhileItsClones...`, `RebuildsTheLargestVm...` | `KeepsAnImageWhileTheCatalogHasNoQuorum`, `KeepsTheLargestVmWheneverTheReplayIsInterrupted` |
| `RestoreTest.RefusesCommands...`, `StorageMaintenanceTest.RestoredBackupRecoversADiskWithAReusedName...` | `RestoreTest.ReusedNameMeansTheNewDiskAndBlocksNoCommand` |
| `RestoreTest.WarnsWhile...`, `RestoredVmNameTest` | `RestoreTest.RecreatedVmKeepsItsNameAndItsDisk`, `UnrecordedTest.VmWithoutARecordRunsUntilTheCommand` |
| `RecreatedVmRestoreTest` (2) | `RestoreTest.FirstDeletionRemovesARecreatedVm` |
| `DeletedDiskTest`, `DeletedVmDiskTest` (2), `StorageMaintenanceTest.RestoredBackupDoesNotStartADeletedVm` | `RestoreTest.DeletedDiskDoesNotReturnWithItsVm`, `UnrecordedTest.DeletedVmAndDiskAreNotConfirmed` |
| `StorageMaintenanceTest`: `RestoredBackupAdopts...`, `RestoredBackupRecoversWhat...` | `RestoreKeepsNewerMemberships`, `RestoredBackupKeepsWhatNoHostUses` |
| `RestoredDiskTest.StaysWithAVmThatCannot...` | `StaysWithAVmWhoseNameWasReused` |
| `MovedTombstoneTest`, `RestoreRunbookTest.DeletedDiskWithTombstones...` | `RestoreRunbookTest.DeletedVmStaysDeletedWithoutAnyOfItsServers` |
| `RestoreRunbookTest`: `DeletedVmWhoseName...`, `ReplicaOnAFormerMember...` | `RecreatedVmStartsBesideTwoEmptiedServers`, `ReplicaOnAFormerMemberRevivesNoDeletedVm` |
| `RestoreRunbookTest.UnrecordedClone...`, `IncompleteCloneTest` (2) | `RestoreRunbookTest.CloneOfALostImageKeepsItsRecordAndIsRepaired` |
| `IncompleteVmTest` (3) | `RestoreRunbookTest.VmKeepsItsDisksWhileTheServersOfOneAreDown` |
| `RestoreRunbookTest.DiskWithAnUnrecordedOwner...`, `NewServersTest`, `HiddenOwnershipLogTest.RecoveryIsRefused...` | `HiddenOwnershipLogTest.DiskGetsNoSecondOwnerAfterTheCatalogHasLostItsVm` |
| `HiddenOwnershipLogTest.DiskStaysInItsStoppedVm...WereUnknown` | `DiskStaysInItsStoppedVmIfTheBackupLacks...` |
| `HiddenSuccessorTest.DeletedImage...`, `LostTombstoneTest.DeletedImage...` | `HiddenSuccessorTest.DeletedImageDoesNotTakeTheNameOfAnImageWhoseReplicasMoved` |
| `LateSuccessorTest` | The third parameter of `ReusedNameTest` |
| `StaleReplicaTest` (5), `StorageRestoreTest.ReplicaOfADeletedDisk...` | `UnrecordedTest`: `StaleReplicas...`, `FormerOwnershipLog...`, `RolledBackReplica...`; `RestoreRunbookTest.DiskThatAnEarlierReleaseRecovered...` |
| `PartialImageTest` (3) | `ImageThatNoRemainingReplicaHasWholeCanBeDeleted`, `ImageWithACloneThatTheBackupLacksIsKept` |
| `SupersededOwnershipLogTest` (4) | `ReplacedOwnershipLogTest` (2) |
| `LostTombstoneTest.StaleReplica...DoesNotSupersede...` (2) | `StaleReplica...DoesNotReplaceAVmAfterTwoRestores` |
| `StorageRestoreTest`: `RebuiltDisk...`, `RecordedDisk...` | `MovedDiskRestoreTest.ReleasedDisk...MoveAfterTheRestore` |
| `StorageRestoreTest.DeletedVmCanBeDeletedAgain...`, `RemovedServerRestoreTest`, `DeletedDiskWithoutQuorumTest` | `RemovedServerRestoreTest.DeletedObjectsAndServersStayDeleted` |
| `StorageRestoreTest`: `BackupWithoutAClusterId...`, `InterruptedImport...`, `ImageThatWasDeleted...` | `BackupWithoutAClusterIdGetsNoNewOne`, `InterruptedImportThatTheBackupLacks...`, `RestoreTest.ReusedNameMeansTheNewImage` |
| `SmallPoolRestoreTest.UnusedImageIsRebuilt...` (2) | `UnusedImageIsReadable...`, `UnusedImageIsRecovered...` |
| `EtcdLossWithoutQuorumTest` (4) | `DiskIsUsable...` (2), `ImageIsUsable...`, `ImageKeepsItsName...` |
| `RestoredOwnershipTest`: `DeletedVmStaysStopped...` (2), `DeletesAVmAgain...`, `FailedStartDoesNotRestart...` | `DeletedVmStaysDeleted...` (3), `StartBeforeTheReplay...` |
| `RestoredOwnershipTest`: `DropsTheDeleted...`, `SecondRestoreReplaces...`, `UnansweredAttachment...`, `BackupOfAnEarlierRelease...` | `KeepsNoDeleted...`, `SecondRestoreKeeps...`, `BackupOfADetachedDisk...`, `BackupWithAnUnansweredStart...` |
| `RestoredCommandTest` (2), `RestoredDetachmentTest` (2) | Those with `Backup` in their names |
| `VmStateTest.RestoreDoesNotBoot...` | `RestoreDoesNotBootAVmWhoseStopOnlyTheCatalogRecords` |
| `CordonTest`: `ACordonThatARestore...`, `TheOlderCopy...` | `ARestoreKeepsTheCordonOfARollout...`, `BothCordonsReturnWithTheServers` |
| `CordonTest.TheOutdatedCopy...` (2), `OutdatedCordonCopyTest` | `CordonTest.NeitherARestoreNorAReturningServerUndoesAnUncordon`. Nodes have no copies any more. |
| `EarlyCordonChangeTest` (3), `RestoreRunbookTest.CordonChange...` | `CordonTest.AChangeDirectlyAfterARestore...` |
| `DamagedRecordTest.NoControllerLeads...` | `TheCatalogReplacesEachDamagedRecord`, and the test of the upgrade above |
| `LostMemberTest` (3), `DeletionOutageTest.DeletesADisk...` | The same names in `LostDataServerTest` and `DataOutageTest`, whose catalog is on other servers |
| `LastWitnessTest.StoppedHost...`, `ReturningMembersTest`, `RebootedMemberTest.NextLeaderVerifies...` | `...InTheCatalog`, `MembershipThatTheCatalogHasLost...`, `NextLeaderKnowsTheEnd` |
| `DamagedMemberTest.UnwitnessedRollback...`, `QuarantineRecoveryTest.RebootedServersWait...` | `...UntilTheThirdServerIsDeclaredLost`; `...UnlessTheEndIsKnown` and `ThirdServerTest` |
| `RevertedReplicaTest.Takeover...` (4), `ReplacementWaits...` | `VirtualServerTest`: `TakeoverAfterARevert...`, `ReplacementWaits...` |
| `RevertedMachineTest` (4 with lost time), `RevertedReplicaTest.ControllersProbes...` | `VirtualPoolTest.TakeoverAndExportAfterARevert...` |
| `RevertedMachineTest`: `OwnerContinues...`, `OutagesAndWallClockSteps...` | The same names in `VirtualPoolTest` and `PlatformTest` |
| `PoolTimeTest` (4), `LastingDriftTest`, `ClockJumpTest` (3) | `ClockFaultTest`, which allows no restart of a shard |
| `StoppedClockTest` (2), `RetainedLeaseTest` (2 with the wall clock), `LeaseTest.WallClockStep...` | `VirtualHostTest`, `test_platforms.py`, `LeaseTest.WallClockStepsDoNotInterruptTheLease` |
| `DelayedCommandTest`: `Takeover...` (2), `DetachThatWaited...`, `FailedStart...`, `FailedStop...` | `RejectedTakeover...` (2), `...FlushesAndCompletes`, `UnansweredStart...`, `UnansweredStop...` and `RejectedStop...` |
| `StoppedClockCommandTest` (6) | `RejectedTakeover...` (2), `TakeoverOfASilentOwner...`, `NextLeaderCompletes...`, `StopCompletes`, `StartBootsNoGuest...` |
| `UnansweredCommandTest`: `TakeoverThatNever...`, `DetachmentThatFails...`, `GuestOfAFailedStart...`, `StopFails...`, `StopThatNever...` | `TakeoverThatHasNotArrived...`, `UnansweredDetachment...`, `GuestOfAPendingStart...`, `StopReports...`, `PendingStop...` |
| `InterruptedCloseTest` (3) | `NextLeaderCompletesADetachment`, `StartAfterAnInterruptedStop...`, `CreationAfterAnInterruptedDeletion...` |
| `GracefulStopTest.RefusesToDetach...`, `HandoffTest.RepeatedStart...`, `FailedTakeoverTest...WhoseCommandExpires...` | `DetachmentOfADisk...IsPending...`, `StartFindsAnOwner...`, `...ThatIsClosedDuringTheLeaseWait` |
| `FailedTakeoverTest...ThatCrashes...`, `RevocationTest.SourceKeeps...`, `UnconfirmedResumeTest...AfterAReboot`, `RecoveryTest.CorruptUncommittedTail...` | The tests of [the cases without a fix](../../docs/concepts/fault-model.md#cases-without-a-fix) |
| `AbortTest...OfVersion01`, `MachineSelectionTest` (2), `test_qemu_write_cache.py` (2) | `AbortTest...AnAdoptedGuest`, `AGuestWithTheFirstDeviceSet...`, `test_qemu_outdated_guest.py`. Such guests are refused. |
| `ClusterIdTest.UpgradeFromVersion1...` | None. Running servers of version 0.1 are no longer supported. |

## The 24 known issues of 0.2.0

| Issues | Test | Evidence that it needs the fix |
|---|---|---|
| `late_successor_loses_reused_name`, `moved_image_forgets_name`, `hidden_successor_revives_ownership_log`, `second_restore_recovery_deletes_vm`, `rebuilt_record_blocks_recovery_forever` | `ReusedNameTest`, `HiddenSuccessorTest`, `HiddenOwnershipLogTest`, `...AfterTwoRestores`, `DeletedVmDoesNotTakeItsFormerDisk` | Each fails with `HANDOFF_REMOVED_GUARD=catalog_replay`. |
| `early_deletion_misses_recreated_vm`, `unanswered_start_in_backup_stops_vm`, `restore_boots_vm_stopped_by_first_release`, `disk_recovered_by_earlier_release_cannot_be_deleted` | `FirstDeletionRemovesARecreatedVm`, `BackupWithAnUnansweredStart...`, `RestoreDoesNotBootAVm...`, `DiskThatAnEarlierReleaseRecovered...` | The same |
| `rollback_with_boot_record` | `VirtualServerTest.TakeoverAfterARevert...` | It fails on `physical`. |
| `stopped_clock_serves_stale_read` | `test_a_virtual_host_whose_clocks_stopped_answers_no_request` | It fails on `physical`. |
| `stopped_clock_revives_command` | `StoppedClockCommandTest` | 4 of 8 fail if the host ignores `max_owner_epoch`. |
| `storage_reboot_blocks_takeover`, `clock_drift_blocks_takeover`, `stalled_server_stays_full`, `recovery_during_attach_times_out`, `in_doubt_source_blocks_restart` | Their former expected failures | The same steps failed at `1200ce2`. |
| `repeated_outages_prolong_copy` | `MemoryCopyIsProlongedByAtMostTheConvergeTimeout` | With the same faults, the migration completed late at `1200ce2`. It must now be refused. |
| `detach_refused_after_unanswered_attach` | `DetachmentNeedsNoTakeoverIfTheUnrecordedOwnerHasRestarted` | It requires the attach to complete after the crashes. It was not run without the fix. |
| `unfinished_takeover_ends_owner`, `in_doubt_rebooted_replica_kills_vm`, `partition_after_revocation_reboots_vm`, `corrupt_tail_blocks_takeover`, `cleanup_freezes_reading_old_guest` | [In the fault model](../../docs/concepts/fault-model.md#cases-without-a-fix), with tests of the safe behavior | The review found no error in the arguments. |
