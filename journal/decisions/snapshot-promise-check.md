# Checking snapshots against a recorded history

## Problem

Snapshots, limits, daemon restarts and zones had tests by their authors only. The independent check knew none of them, cut no node off, and ran no VM or drain beside its recording clients.
Its check for two owners had never been seen to fail on real processes. [The manual](../../docs/internals/verification.md#snapshots-limits-daemon-restarts-and-zones) has the result.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| What a snapshot may contain | Each sector's version gives an interval, from the start of its write to the acknowledgement of the next. All intervals of all disks must share an instant within the command. | Judging each sector alone accepts a snapshot of two instants. |
| Clones and reverts | An owner that writes every sector, so the existing model judges what follows | A second model |
| Writes to a VM's disks | The recording clients connect beside a QEMU guest without boot code. | A stand-in guest's history has another format, and its checker shares the sector format with it. |
| Partitions | Each daemon has its own group ID, which nftables matches in a private network namespace. | Ports do not identify the client of a new connection on loopback. |
| Two owners | One more connection sends only cache hits. | The random connections soon wait for a flush or a miss on a host without storage, long before the takeover ends. |
| CI | Only the models' tests | A run takes 2 to 6 minutes on a busy machine, needs root, and has not had ten passes of a short form. |

## Findings

None lost data or returned wrong data.

1. **A host's daemon aborted between two epochs.** A data log's leader has no senders while it withdraws uncommitted records. A request that waited for capacity, or a rejection on another log, then failed an assertion.
   The run reached it after a failed takeover; a discard on a full pool does too. The launcher hides such a crash, and only the test's search of the logs showed it.
   The log now defers appends meanwhile. `RefusedRecordTest` has one test for each caller, and both abort without the fix.
2. **The controller compared sums of membership numbers over different logs.** A host sums the logs that it owns, and the controller summed the overlays in its record. Around a seal, those differ.
   In the run, a snapshot stayed pending after a rollback, with three logs whose rebooted replica was never confirmed. The first guess was the documented wait for `declare-lost`; but that does not apply to a running owner.
   The cause was then found by reading: the reinstatement of the new overlay raises the controller's sum above the host's. The run itself was not reproduced.
   With both overlays, the host's sum was too high instead, which could hide an outdated membership. The report now names its logs (`ControllerComparesTheMembershipsOfTheLogsThatTheHostOwns`).
3. **The controller aborted when etcd stopped.** gRPC 1.51's retry filter dereferences the status of a response that has none. The channels to etcd no longer have that filter.
   A mock that ends a stream with a DATA frame did not reproduce it; one that ends it with a HEADERS frame did in 10 of 10 runs.

Not changed: a `disk export` that meets a `disk revert` fails with `not_found` and a log's ID, although the disk exists. A pending `vm stop` kept the reason of its first attempt for 100 s.

`roll_back_unwitnessed` often ends in the documented wait for `storage declare-lost`, because snapshots create logs while one server is down, and another is then rolled back.

## False alarms

1. A pending takeover completed between two commands, and a transfer moved the disk on. The operator never saw that owner, and demanded the earlier one's unflushed writes. The older tests had this flaw too.
2. The `not_found` above counted as a wrong answer.
3. A snapshot waited for a takeover that had begun 2.5 s earlier, while the old owner still served cache hits. The same result is unavoidable if the takeover ends just before the command, so the model now accepts it.
4. **Not yet corrected.** After a crash of all nodes, a read-only leader named a VM's previous owner, with a lower epoch. `VmDisk.follow_vm` took that for a migration, and demanded the unflushed writes of a host that had been killed.
   With that one ownership marked as crashed, the record has no violation. The operator should ignore an owner whose epoch is lower than the last one.
   That VM's migration, which the previous leader had logged as completed, ended as `failed`.

An earlier script, which is not in this repository, had three other false alarms. `test_snapshot_model.py` has a case for each:

| Case | This check |
|---|---|
| An owner whose writes were all unanswered | Every export's unanswered writes may have taken effect. |
| The export of an attached disk | It is judged as a power failure, and not as another owner. |
| A takeover that is logged late | A VM's `restart_count` decides, and no time in a log. |

A copy of that script with these corrections passed seeds 1 to 4, each with 60 s of process faults and some of network faults, damage, etcd restores and controller failures.

## Runs

Each has 45 s of the basic faults, plus the time of the rollbacks and disasters; seed 1 had 20 s, and seeds 2 to 5 had 40 s. The shared 32-core machine had a load average of 30 to 150.
A seed does not determine the timing. `declare-lost` marks a run that needed that command.

### During the fixes

Seeds from 11 had the first fix, those from 21 the second, and those from 31 the third.

| Seed | `zones` | `disasters` |
|---|---|---|
| 1 | A host aborted (finding 1) | Passed, 35 snapshots |
| 2 | A snapshot stayed pending (finding 2) | Not run |
| 3 | Passed, 63 snapshots | Needed `declare-lost`, which the check did not yet run |
| 4 | Not run | Passed, 66 snapshots |
| 5 | Not run | Passed, 83 snapshots, `declare-lost` |
| 11 | Passed, 60 snapshots | Passed, 116 snapshots, `declare-lost` |
| 12 | Passed, 33 snapshots | Passed, 81 snapshots, `declare-lost` |
| 13 | Passed, 39 snapshots | False alarm 2 |
| 14 | False alarm 1 | Passed, 58 snapshots |
| 21 | Passed, 42 snapshots | The controller aborted (finding 3) |
| 22 | Passed, 55 snapshots | False alarm 2 |
| 23 | Passed, 47 snapshots | No verdict: an export process got a SIGTERM that no logged fault had sent |
| 24 | Passed, 49 snapshots | Passed, 47 snapshots |
| 25 | Passed, 49 snapshots | Passed, 67 snapshots, `declare-lost` |
| 26 | Passed, 66 snapshots | False alarm 3 |
| 31 | Passed, 63 snapshots, `declare-lost` | Passed, 56 snapshots |
| 32 | Passed, 40 snapshots | Passed, 63 snapshots |
| 33 | Passed, 49 snapshots | Passed, 55 snapshots |
| 34 | Passed, 63 snapshots, `declare-lost` | Passed, 90 snapshots, `declare-lost` |
| 35 | Passed, 57 snapshots | Passed, 125 snapshots, `declare-lost` |
| 36 | Passed, 68 snapshots | Passed, 88 snapshots |
| 37 | Passed, 39 snapshots | Passed, 87 snapshots |
| 38 | Passed, 71 snapshots | Passed, 68 snapshots |
| 39 | Passed, 80 snapshots, `declare-lost` | Passed, 78 snapshots |

### After the last fix

At `836f3795`, the seeds that had failed and two others. The six tests with and without a guard passed too.

| Seed | `zones` | `disasters` |
|---|---|---|
| 1 | Passed, 71 snapshots | Not run |
| 2 | Passed, 61 snapshots | Not run |
| 3 | Passed, 69 snapshots | Passed, 72 snapshots |
| 13 | Not run | Passed, 48 snapshots |
| 14 | Passed, 44 snapshots | Not run |
| 21 | Passed, 46 snapshots | Passed, 52 snapshots |
| 22 | Not run | False alarm 4 |
| 23 | Not run | Passed, 55 snapshots |
| 26 | Not run | Passed, 112 snapshots, `declare-lost` |
