# The independent promise check

**Problem.** The simulation's oracle and the checker were written together with the system, so they can share its
misunderstandings. This check started from P1-P6 and the manual, and used real processes, the command line and libnbd.
[The fault model](../../docs/concepts/fault-model.md) lists the promises' tests.

## Defects

| Defect | Found by | Fix | Regression test |
|---|---|---|---|
| A takeover sent to a frozen host failed. When the host resumed, it executed the request, displaced a later, healthy owner and lost its unflushed writes. | Trying what a failed command can still do | The request names the highest epoch that it may displace, and storage checks that with the fence. | `test_a_delayed_takeover_does_not_displace_a_later_owner` |
| `disk detach` with a frozen owner failed, then succeeded when repeated, without a flush and without a warning. | Repeating a failed command | It needs `--takeover`. | `test_detach_discards_the_unflushed_writes_of_a_frozen_owner_only_on_request` |
| A disk created during one server's outage stayed unavailable after the loss of another server (P1). Repair needed a quorum of existing replicas to create the missing one. | Creating a disk in a degraded pool | A member without a replica counts toward the quorum of that probe. | `test_a_disk_that_was_created_during_an_outage_survives_the_loss_of_another_server` |
| Replicas with different corrupt blocks in one extent could not repair each other. Reads failed or hung, and a rebuild never ended. | Corrupting both sources of a rebuild | Repair copies only the corrupt blocks, and a read that fails everywhere is split. | `test_a_server_is_rebuilt_although_each_remaining_replica_has_a_corrupt_block` |
| A 1 MiB read over a 256 KiB/s link had not completed after 3 minutes. Three hedged replies shared the link, each exceeded the 10 s timeout, and the retries queued behind them. | The test of a fill in flight at acquire | The timeout of a method that returns data restarts while its connection receives bytes. | `ReadsAreNotRepeatedWhileTheirRepliesWaitForACongestedLink` |
| The manual and the help gave 5 as the default of `--max-attempts`; it is 8. | Reading a drain's JSON | Text | |

Two alternatives were rejected without being built. An expiry time for the takeover request leaves a window between the host's
check and its fence. Doubling the read timeout ends the livelock, but still sends each reply several times on a congested link.

## Random runs

Six seeds of 8 minutes each, after the fixes, found no violation:

| Checked reads | Writes | Transfers | Failed transfers | Takeovers | Kills | Freezes | Graceful restarts | Wipes |
|---|---|---|---|---|---|---|---|---|
| 1,040,829 | 975,605 | 1,700 | 908 | 294 | 385 | 300 | 88 | 41 |

Five seeds of 4 minutes before the fixes, and 4,800 conflicting commands, found none either. **Every defect came from a directed
case.** The random test creates no disk during a fault, corrupts nothing and has no slow link, and its model excuses lost
unflushed writes after a failed attach command.

## Wrong guesses in the tests

- The first corruption test put its corrupt blocks 64 KiB apart, and passed. Adjacent blocks showed the defect.
- Without revalidation, a small overwrite of the base image sometimes read correctly, presumably because warming sent it.
  The test now overwrites more than warming sends.
- With all clients in one interpreter, the lock of that interpreter limited the load. Each disk now has a process, which raised
  the rate from about 500 to 900 requests a second.
- With the final flush removed, the check needed 45 to 112 s to report a wrong read, because continuous writeback usually leaves
  nothing to flush. Slower syncs did not help. With `--bandwidth` on half of the transfers it needs 19 to 30 s.

## Failover times

`tests/integration/faults/measure_failover.py`, six runs each, on a 32-core virtual machine with a load average of about 220.

| Milliseconds | No fault | SIGKILL | SIGSTOP |
|---|---|---|---|
| From the owner's failure to a flushed write after `--takeover` (goal 5,000) | | 2,704 to 3,331 | 3,066 to 3,504 |
| Longest request in 5 s when one storage server fails (goal 100) | 100 to 395 | 82 to 244 | 68 to 271 |
| The same on tmpfs | 60 to 273 | 52 to 136 | 50 to 825 |
| The same on disk, at a load average of 70 | 20 to 87 | 19 to 112 | 27 to 45 |

At the lower load, 11 of 12 faults met the 100 ms goal. The longer stalls cannot be told from the noise of that machine.

## The second check

Another independent test, model-run, damaged single files, restored old copies of a data directory, and killed every process during imports,
transfers and drains. One case lost a flushed write, in 1 of 3 runs: the write reached two servers, every process was killed
before a witness had saved its counters, and one of the two was rolled back. The takeover used the first two votes, from the
rolled-back and the lagging server, although the third server was up.

An attach or a takeover now waits up to 200 ms for the remaining votes, and 12 of 12 runs kept the write. A frozen server adds
that wait to the probe and to the fence; a handoff never waits. The regression test is
`TakeoverKeepsATailThatOnlyTheSlowestReplicaHas`. Saving witnessed counters more often was not built, because it only shortens
the window. [The rollback itself is still not detected](../../docs/concepts/quarantine.md#what-is-not-detected).

## The third check

It followed changes to the handoff and the data path. The existing load reached most of them:

| Change | Reached by |
|---|---|
| No release record | Every transfer, and the faults and takeovers during transfers |
| The last writes' data in the final delta | Reads of regions of 1 MiB that continue across the handoff |
| A miss answered from its fill | Caches of 1 and 4 MiB, and the empty cache after each attachment |
| New TLS record layer | A local cluster uses TLS by default |
| `RWF_DSYNC` for small batches | Every small flush, but **its durability is not checked**: SIGKILL loses no unsynced write. Only the simulation does. |
| Delayed replies to writes | **Barely.** Each connection had one request of at most 150 KiB in flight. |

Two more disks now also get bursts of 4 to 64 concurrent requests of up to 2 MiB. The other four keep their load, because a
large backlog makes more transfers fail. In a 60 s run, 11 of 28 clean ends of an ownership had burst writes outstanding in their
last 20 ms, up to 41. In the bursts' region alone, the model reported 171 wrong reads without revalidation and 9 without the
final flush.

| Commit | Seeds | Checked reads | Writes | Transfers | Takeovers | Kills | Freezes | Graceful restarts | Wipes | Result |
|---|---|---|---|---|---|---|---|---|---|---|
| `4d123a0` | 80701 to 80704, 7 minutes each | 1,645,343 | 1,626,656 | 2,995 | 352 | 226 | 309 | 78 | 31 | 80703 failed |
| `6bb652a` | 80703 and 80711 to 80713, 4 minutes each | 894,637 | 883,111 | 1,456 | 183 | 152 | 182 | 49 | 15 | No violation |

**The defect.** `disk detach` reached a host during its graceful stop. The group had already left the host's table, so the close
request succeeded, and the controller reported no owner. But the group was in the host's clean-stop record, so the restarted host
reacquired it and served the old export name again. The detached client then wrote concurrently with the client of the next
attachment, which the model reported as `two_owners` and as reads of unexpected, newer versions. It was the first defect that a
random run found. No data was lost: judged as concurrent clients of one export, all 61,669 sector reads of data written in that and
the next five ownerships were correct.

A stopping host now refuses to close a group, so the command fails as it does while the host is not running. Removing the group
from the clean-stop record instead was not built: the record may already be written, and a detached QEMU process would outlive
a successful `vm stop`. The cost is that `vm delete` no longer discards the dirty data of a host that cannot stop because the
pool is full. The second random run did not
send a command in that window, so only this test shows the fix.

## The fourth check

It followed the handoff in one step, the three urgencies of a catch-up and the placement from a sample, at commit `12d05ee`. It found
no violation, and neither did [the run with power loss](multi-machine-faults.md#fault-runs).

| Variant | Seeds, 2 minutes each | Checked reads | Writes | Transfers | Takeovers | Kills | Freezes | Graceful restarts | Wipes |
|---|---|---|---|---|---|---|---|---|---|
| The committed test | 90801 to 90816 | 1,921,839 | 1,899,072 | 3,685 | 395 | 311 | 290 | 87 | 40 |
| Faults at the commit request | 90821 to 90826 | 666,544 | 658,104 | 1,342 | 154 | 115 | 148 | 9 | 15 |
| 36 storage servers | 90831 | 167,418 | 164,570 | 391 | 38 | 47 | 172 | 5 | 1 |

The two variants ran on a temporary copy with extra log lines, the same model, and these reasons:

- **Random faults rarely hit a commit**, which takes a few milliseconds: 2 of the committed test's 3,701 commit phases did not complete. The
  variant waited for the log line of a commit in one step, then signalled the source, the destination, storage servers or several of
  them. Of its commits, 708 took one step, 621 took two on request, and 27 took two because the admission was too old. In 50 commits
  in one step the source consulted storage: 36 found `RESUMED`, 3 reacquired, and the other 11 ended before storage decided.
- Placement samples only a pool of more than 32 servers, and the committed test has at most 5.

**Urgent catch-ups are barely reached.** The first variant had 1,234 catch-ups without urgency, 3 for writeback and 17 for a guest; the
urgency rose twice. No link or device is capped, so the check says little about pacing and credit requests.

On separate machines, all 4 pauses above 300 ms (4.1 to 4.8 s) were among the 7,200 handoffs in one step. Storage failed after the
admission, and a source that has sent commit cannot abort. The longest of the 7,300 pauses in two steps was 84 ms.

## The fifth check

It followed [credit for every bulk record](slow-replicas.md), at commit `0016fc4`. Even seeds now have a slow storage server;
[the fault model](../../docs/internals/verification.md#results) has the method and the totals. No run found a violation.

**The defect** came from reading the change. Appends used to reveal a dead bulk connection. Now they wait for a credit request, whose
timeout is 30 s. The simulated cases freeze or partition a server with such a request pending:

| Simulated | `9017126` | `0016fc4` | With pings |
|---|---|---|---|
| 4 MiB of writeback after that server lost power and restarted, and another died | 1.5 ms | 26.8 s | Under 2 s |
| Records retained for a partitioned server | Under 5 s | 25 to 30 s | Under 10 s |

The host now pings the bulk connection every 2 s while a credit request is pending. The regression tests are `UnansweredCreditRequestTest`.
A shorter credit timeout was not built, because a congested server may legitimately delay a grant.

An interval of 1 s was tried first, and both `SlowReplicaTest` cases of `0016fc4` then exceeded their 100 ms. They depend on the seed: over 16 seeds,
6 of 32 runs exceeded it without pings (up to 227 ms) and 9 with them (up to 227 ms). All 32 took 446 to 578 ms at `9017126`.

| 8 seeds each, sums of the slow server's counters | `--max-replica-wait` 2 s | 1 ms |
|---|---|---|
| Copies from peers in the 10 s before the first fault | 101; 35 MiB | 131; 89 MiB |
| Copies in the whole run | 1,215; 747 MiB | 1,276; 916 MiB |
| Wait for credit | 1,447 s | 2,545 s |

The other servers waited 7 s for credit in total. The counters are sampled between faults, so they are lower bounds.

**A wrong guess in the test.** Before a wipe, the fault injector waited up to 120 s for the previous rebuild. Two of the first four runs failed
about 120 s after their last fault, with the slow server wiped and its rebuild unfinished. In a repetition that server wrote about 3 of its 4 MiB/s and kept
installing copies, while the other servers accepted several times as much. No promise bounds that rebuild, so these runs now skip the wipe, 9 times
in 16 runs. They still require every replica to be healthy and identical after the load.

A sender that is paused for a catch-up still accumulates the grants of `acquire_bulk_credit`, and could spend them at once on a resend. That was not measured.

Those grants are now discarded when the sender resumes. After the last fixes, at `019582e`, seeds 132400 to 132407 ran for 2 minutes each without a violation. Four had a slow server.

## The sixth check

It followed the windows that replaced credits, the memory channels, automatic forwarding and the catch-up from two sources. It found no
violation. The load average of the 32 cores reached 180.

| Commit | Seeds, 2 minutes of faults each | Checked reads | Writes | Transfers | Failed transfers | Takeovers | Kills | Freezes | Graceful restarts | Wipes |
|---|---|---|---|---|---|---|---|---|---|---|
| `298d0df` | 710001 to 710004 | 366,386 | 363,475 | 779 | 316 | 86 | 52 | 46 | 16 | 3 |
| `702185e` | 720001 to 720006 | 530,660 | 531,605 | 1,201 | 542 | 155 | 71 | 116 | 20 | 4 |

At the same commits, `fault_simulation` passed 400 seeds from 71000000 and 600 from 72000000, with 22,964 faults and 195,308 migrations.
Neither check has a guest with RAM of its own, so neither could have found [the lost writes under emulation](qemu-memory-stream.md#lost-writes-under-emulation).

After the device model and the windows changed, seeds 730001 to 730004 at `5d770c8` and 740001 to 740004 at `b886444` ran with 45 s of faults
each, without a violation. The simulation passed 200 seeds from 73000000, and 199 of 200 from 74000000.

**A defect: a late witness quarantines reinstated replicas.** At `b886444`, `fault_simulation --seed 74000124` makes no progress.
`storage-2` is rolled back while all nodes lose power. Its replicas are reinstated, and the pool is reported as healthy. `storage-0` is then
wiped. Only afterwards a witness, probably a host with its first request, shows counter 727 of the old start, which had recovered 721.
That quarantines the whole shard, although the reinstatement has already copied what it forgot. Each log is left with one trusted replica,
and needs `storage recover`. The run reports no wrong read. Whether earlier commits have the defect was not tested.
Hosts now [report their witnesses](rollback-detection.md#third-round-a-late-witness) without waiting for a request.

**A fault outside the model.** With that fix, the simulation passed 200 seeds from 74000000 and 399 of 400 from 75000000. Seed 75000372 made no
progress, with the same error at `de2e104`. A second daemon had taken the name of a wiped server and received its replicas, so the injector
counted that server as replaced and chose another. The daemon's end and the other server's wipe then destroyed two replicas of each log.
The injector now keeps to one server for as long as a second daemon runs.

At `946f25c`, which has the hosts' reports, seeds 750001, 750002 and 750004 ran with 2 minutes of faults each, without a violation: 299,081 checked
reads, 297,949 writes, 937 transfers, 106 takeovers, 83 kills, 81 freezes, 7 wipes and 15 rollbacks, of which 7 were unwitnessed.

## The check of version 0.2.0

An independent, model-run record of NBD requests and commands (`recorded_history.py`) was compared with the promises at `f4044bb`, for seeds 1 to 16 with 2 minutes of faults each.
In 549 faults, 1,673 migrations and 108 million checked sectors, it found no lost write, wrong read or second copy. The pause had a p99 of 94 ms. Two seeds failed its checks of progress:

- **Seed 4.** A power loss destroyed one server's rolled-back data while another had rebooted, and a failed takeover had fenced the owner. That disk waited for 95 s,
  until `storage recover`. An owner [does not vouch](../../docs/concepts/quarantine.md) for a rebooted server beside such a takeover, so this is a documented cost.
- **Seed 9.** Two wipes erased a deleted log's tombstones, and a rollback brought back its third replica. Every live log was redundant, but the check counts
  any quarantined replica. [Such a replica stays](../bugs/etcd-restore/stale-replica-blocks-maintenance.md) until its server is emptied.
