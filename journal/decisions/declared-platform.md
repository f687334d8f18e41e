# A declared platform replaces the clock heuristics

**Problem.** Three known issues had one cause. A machine that is reverted with its memory, or paused with its clocks, was recognized by clocks: a pool time that the
controller led, and the wall clock in leases. That [missed reverts](../bugs/storage/rollback-with-boot-record.md), [missed pauses](../bugs/ownership/stopped-clock-serves-stale-read.md) and
[took drift for a revert](../bugs/storage/clock-drift-blocks-takeover.md). Six more entries of this journal are bugs of the pool time itself. Each tolerance traded one error for the other.

**Decision.** Only a virtual machine has these faults, so a daemon [declares](../../docs/concepts/platforms.md) whether it is one. A virtual node gives no evidence by itself, and a
physical one needs none. The pool time is deleted.

## Options

| Option | Result |
|---|---|
| Keep the pool time beside the declaration | Not kept. It would help only a false `physical`, and keep its false alarms. |
| Treat every machine as virtual | Every cache hit takes a round trip (below), and one dead server blocks every takeover. |
| A fourth voter without data | Not built. It makes one revert harmless, but needs a fourth failure domain and new models. |
| A server of 0.2.0 counts as physical | Rejected. It says nothing about its machine, and gets no pool time from an upgraded controller. Counting it as virtual costs only that an export or a replacement of an attached disk waits while one server is down, until the hosts can be asked for their ends. |
| Every probe of the controller needs a trusted quorum | Not built. One dead virtual server would make every attached log count as unavailable. Probes stay observations, and the callers that decide where a log ends check the rule: exports, replacements, reinstatements and the recording of known ends. |
| Repairs wait for `declare-lost` while an owner runs | Not built. No dead or rolled-back virtual server would be replaced without an operator. The controller asks the owner for the end instead. |
| The end from the owner's periodic report | Not built. It is up to a second old, and the owner could commit on the reverted and the absent server afterwards. Removing `owner_membership` from `membership.pml` shows that the owner must adopt the new membership before it answers. |

## What the models and tests found

- **A new member that is reverted to a learner.** `membership.pml` lost a commit: the controller promoted that replica again without the promise that it had copied. On a
  physical server it would have been unconfirmed. The first guess was that the replacement must update all three new members. The counterexample remained, because the revert
  can follow the update. Now each promotion carries the promise, and with that the model is safe without the first change, which was removed.
- **An owner does not always know the end.** `reacquisition.pml` needs both exceptions: a source in doubt, and an owner that has seen another host's promise. An owner may trust two
  virtual votes without such a promise only because a takeover has fenced all three.
- **A known end can arrive late.** An attach that is delayed beyond another acquisition carries an outdated end. It counts only for confirmed votes, and only while no voter has promised a
  higher epoch than the end's.
- **"A quorum lacks my committed record"** made a leader conclude that the log had been recovered with a loss, and give up. After a revert beside a lagging replica, the third server had the
  record. That conclusion now needs a trusted quorum or a minimum epoch.
- **A declared loss must not outrank a known end.** The first rule let two virtual votes continue after `declare-lost` even if the catalog knew a later end.
- **A detachment without an answer.** With one server down, one failed boot, or the SIGTERM of a stand-in guest's host, left the VM unable to start or to be deleted until `declare-lost`:
  the open had cleared the known ends, and two virtual votes did not prove the `DETACHED` record to be the last. The catalog does prove it for a VM, because every open first raises
  `max_open_epoch`. The first idea, to compare with the recorded owner's epoch, would have missed a start that failed after its guest had run. A standalone disk is excluded, because its
  host detaches for a restart and reacquires without the catalog. An open that fails before its acquisition voids this evidence. No model has this rule;
  `VirtualPoolTest.DetachmentBeforeTheLastStartOfAVmIsNoEndAfterARevert` fails without the comparison of epochs.
- **A corrupt last write on one virtual server.** Adopting it with lost sectors was built, and removed for the reason in [its own entry](../bugs/ownership/corrupt-tail-blocks-takeover.md): it can turn intact,
  flushed data into `EIO`.

The models were written after the first version of the code, and before that of the repairs was final. Neither detects the removal of the rule that a higher promise voids the owner's end,
because they have no third leader; `VirtualServerTest.EndFromADeposedOwnerAllowsNoReplacement` tests it. No hypervisor has paused or reverted a real machine in a test.

## Cost on a virtual host

A request takes a sequence number when it arrives, not a time, because the clock may stand still. Its heartbeats go out before the cache is read. A response between two intervals renews
no lease, which would cost a system call for each guest's run deadline.

These are 4 KiB requests from fio's NBD engine to a cached 32 MiB disk of a local TLS cluster. The three systems alternated for five runs of 2 s, on a shared 32-core virtual machine at a load
average of about 75. Each cell has the median run, and the range.

| | 0.2.0 | `physical` | `virtual` |
|---|---|---|---|
| Read, queue depth 1, p50 µs | 18 (18-22) | 20 (16-22) | 107 (96-132) |
| The same, p99 µs | 49 (47-61) | 60 (34-69) | 371 (305-399) |
| Unflushed write, queue depth 1, p50 µs | 15 (14-17) | 16 (13-17) | 107 (102-129) |
| Read, queue depth 32, kIOPS | 69 (62-75) | 68 (66-75) | 53 (48-64) |

An [earlier prototype](../bugs/ownership/stopped-clock-serves-stale-read.md), which probed the ownership log, took 156 to 217 µs at queue depth 1.

## The boot record

It stays: an old disk must not vote, and a reboot looks like one. Its 512 bytes of clock readings are now unused, but keep their space, so that the record of a running 0.2.0 server
still vouches for the upgraded process. `rollback_with_boot_record.py` restores that record as a file, which its `ctime` reveals, so only the simulation shows a revert that leaves
a replica confirmed.
