# Testing that a restore of etcd equals a failover

## Problem

Version 0.2.0 was tested with one directed test for each way in which a restore had gone wrong, and its random simulation excused what the manual allowed after a
restore: renamed images, VMs that reappear, a detachment that needs a takeover. The catalog promises one thing instead: no command that succeeded is undone, and nothing is
created, named or deleted from a label. These checks were written from that sentence, before the catalog's code and independently of it.

## The oracle

One client for each name sends commands and queries in sequence, so no search over orders is needed. The oracle keeps the set of states that the name may have.
A success narrows the set, a rejection leaves it, and a pending command adds its effects until a later command succeeds. Each creation has a unique size or contents,
so a name that means its former object is a wrong answer, and not merely an existing name. The simulation and the promise check each have their own implementation.

| Option | Verdict |
|---|---|
| Compare the records before and after a restore | Used in the directed tests. It cannot judge a restore in the middle of a command. |
| Several clients on one name, and a linearizability search | Not built. `test_concurrent_commands.py` covers conflicts. |
| Narrow the set by each query | Wrong: a leader shows a change that still waits for its commit, and may lose it. |
| Judge queries only while the catalog is writable | Rejected. Three of the six defects below are wrong answers of a read-only leader. |

## The checks can fail

| Check | Code or planted fault | Result |
|---|---|---|
| Simulation, only `leader_failure` | 0.2.0 | 0 of 40 seeds fail |
| Simulation, only `etcd_restore` | 0.2.0 | 39 of 40 fail |
| Simulation, only `etcd_loss` | 0.2.0 | 40 of 40 fail |
| Simulation, only `etcd_restore` | No replay (`catalog_replay`) | 8 of 8 fail |
| Simulation, only `machine_revert` | The servers are declared physical | Seed 7 is the first to read a lost flushed write |
| Simulation, only `machine_revert` | No check of the known end after the fence (`catalog_known_end`) | Not detected in 8 seeds: the vote has already checked it |
| `test_replacing_etcd_undoes_no_command` | 0.2.0 | 4 of 4 cases fail |
| `test_the_command_check_fails_without_the_replay` | No replay | The model of the promise check reports the lost disk |

## Defects

The random simulation found all of them. None was in the replay itself. They were in the seconds before it, and in the states without a quorum.

| Defect | Seeds |
|---|---|
| etcd was emptied within a second of the catalog's creation, before any node had its position. The leader never looked for the log. | 12 of 30 with only `etcd_loss`, together with the next one |
| A leader with an empty etcd that had not found the catalog listed no disks, and said that each did not exist. | The same, and again after the first fix, with every server down |
| After a rollback in a power loss, the first record of the new epoch never committed. The first fix repeated the election after a timeout, which repeated the stall. | 2 of 100, then 4 of 400 |
| On virtual servers, a takeover asked for `storage declare-lost`, which was refused because the quarantined server was up. | 5 of 400 |
| `storage list` showed 0 replicas on a server before the replay. The simulated operator took that for the end of a rebuild, and emptied a second server. | 1 of 400 |
| A read-only leader showed a deleted disk, although a reachable replica had the deletion. | 1 of 400 |

One wrong answer remains, and is a documented limit: a read-only leader answers queries from a restored backup if no reachable replica or node is ahead of it.
A failover in a storage outage looks the same to that leader. The oracle skips a read-only leader's queries from 1 s after the restore of a backup under 6 s old.

## Wrong guesses in the tests

- The first directed test passed on 0.2.0 in 3 of 4 cases. A leader that outlives the restore answers from its memory, so the test now adds a failover. Labels
  rebuilt everything after an empty etcd, so the history now has a VM that was never started.
- The oracle let every success override a pending command. A successful `vm stop` does not override a pending deletion.
- The final check ran beside commands that were still pending or waiting for admission. It took a late import for a leaked replica, and a late deletion for a lost VM.
- It took every image beside a quarantined server for one that needs no recovery. An unfinished import has no known end.
- The fault that waits for the end of a rebuild had a special case for restores. Deleting it as obsolete exposed the wrong replica count.

## The earlier failing inputs

These scripts passed on 0.2.0, and were run again unchanged. They still pass: `deleted_log_blocks_maintenance`, `restore_after_server_removal`, `restore_after_two_replacements`,
`restore_during_import`, `restore_during_rebuild`, `restore_forgets_vm_hardware`, `restore_leaves_unavailable_log`, `restore_starts_deleted_vm_after_move`,
`restore_starts_stopped_vm`, `restore_stops_running_vm`, `restore_two_running_copies`, `restore_with_new_server` and `second_owner_after_etcd_restore`.

| No longer applies | Why | Tests that are as strict |
|---|---|---|
| `restore_during_log_creation` | It freezes all servers so that its backup has a half-created log. Without storage, the creation is now rejected. With delayed links instead, it passes. | `StorageRestoreTest.LogThatWasBeingCreatedIsFoundAfterItsMoves` and `.OwnershipLogThatWasBeingCreatedMayHaveBeenDeleted`; `TransactionFaultTest` for `create_disk` and `attach_disk` |
| `restore_starts_deleted_vm` | It holds a start in the same way, and expects the deleted VM to reappear stopped. With frozen hosts instead, the VM stays deleted. | `RestoredOwnershipTest.DeletedVmStaysDeletedWithAnyBackupOfItsFirstStart` |
| `repair_deletes_live_ownership_log` | It takes a disk over after a crash has interrupted `vm create`. That command is now pending and completes, so the disk belongs to the VM. | `RestoredOwnershipTest.RepairKeepsTheOwnershipLogOfADiskThatWasTakenOver` and `.RepairKeepsAnOwnedLogWhoseDeletionHadStarted` |
| `restore_old_backup_during_upgrade` | It upgrades a running version 0.1, which now goes through 0.2.0. It [still passes](bug-scripts-after-catalog.md). | `test_a_backup_of_the_previous_release_undoes_no_command`, with 0, 2 and 4 of 4 servers upgraded; `CatalogUpgradeTest.BackupOfTheOldVersionUndoesNoCommand` |

## Random runs

All ran on one shared 32-core virtual machine, at a load average of 60 to 290. No run read a wrong version or lost a flushed write.

| Simulation | Seeds | Failed seeds |
|---|---|---|
| `d12a375e` | 1 to 100 | 5, 100 (stalled epoch); 61 (empty etcd) |
| `9b48f8ea` | 1 to 200 | 9, 147 (stalled epoch); 113, 177, 190 (empty etcd); 131 (refused declaration); 161 (logs without a quorum, cause not found) |
| `5e263fbd` | 1 to 400 | 5, 145, 224, 299 (stalled epoch); 104, 158, 300, 305, 363 (refused declaration); 131 (deleted disk); 161 (replica count); 205 (empty etcd); 254 (the final check) |
| `8d65829b` | From 401, interrupted | 451 (the documented limit); 460 (the final check); 481 (empty etcd) |
| `0106350f` | 1 to 500 | 205 |

The last run judged 41,254 successful, 29,414 rejected and 712 pending commands and 71,994 queries, and skipped 127 queries. In seed 205, etcd is emptied within a second of the
catalog's creation, and a power loss then destroys a member. Nobody knows an end, so the catalog waits for `storage recover`, as designed. The final check does not run that for the catalog.

| Promise check | Platform | Passed seeds | Failed seeds |
|---|---|---|---|
| `4de5fed8`, 30 s | Both | 1 | |
| `0106350f`, 45 s | Physical | 1, 2, 3, 4 | |
| | Virtual | 3 | 1, 2, 4: the test never ran `declare-lost` for a wiped or rolled-back server |
| `7f00ac3e`, 30 s; it does so when the status asks | Virtual | 1 | 2, 4, 5: in two the status never asked. In one, `cluster up` failed while a running controller reconnected to etcd. |
| `7f00ac3e`, 30 s; also for every replaced server | Physical | 1 | |
| | Virtual | 2, 4, 5 | 1: the status never asked |

No failure was a violation: each is a wait that did not end, or a failed `cluster up`. In the last one, a rejected takeover had fenced both healthy replicas of an ownership log beside a
quarantined one. The owner's end then proves nothing, but `AutomaticRecovery::update_wait` still counted it, and so recorded no wait for `declare-lost` to end.
