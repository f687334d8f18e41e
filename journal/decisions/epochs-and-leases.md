# Epochs and leases

## Problem

Two hosts cache one disk during a migration, and either may freeze or be partitioned at any step. No read may be stale, no
flushed write may be lost, and a clean handoff must wait for no timeout.

## What the known schemes give and lack

| Scheme | Gives | Lacks here |
|---|---|---|
| Close-to-open consistency | The shape of a handoff: flush before close, revalidate at open, no coherence traffic in between. | The destination opens the disk and caches *before* the source closes it. The whole flush falls inside the pause. Revalidation drops the whole file. Nothing stops a delayed write after the close. |
| Leases alone | Cache hits without a round trip, and a bound on how long a dead owner blocks others. | A write that is already in the network outlives its lease, so write safety would depend on clocks. |
| Epochs alone | Storage rejects a former owner's writes, without any clock. | A cache hit never reaches storage, so a partitioned owner serves stale data indefinitely. |

The design uses all three. Release and acquire replace close and open. Epochs protect writes. Leases protect cache hits, and only
a forced takeover waits for one. In simulation, a handoff's three steps take 1.2 ms, an abort 1.8 ms, and the takeover of a host
that has just died 3.001 s. The alternatives in the table were not built; the guard removals below show what each part prevents.

## Changes to the first design

All were found by reasoning about the rules, before the first test ran.

| Defect | Consequence | Fix |
|---|---|---|
| A membership change copied a promise with its holder. | A failed takeover's retry passed as a repetition on a quorum, so two hosts could hold one epoch. | A copied promise has no holder. |
| A release could be used twice, by a restarted destination that receives replayed messages. | Storage would take the second user's records for repetitions and drop their data. | The destination refuses a release if a later record existed when it connected. |
| Heartbeats name no disks. | A group closed without a record kept a live lease as long as its host had any other. A source in doubt would wait forever. | A heartbeat lists dropped leases. |
| A promise cannot be withdrawn. | A takeover that fenced one replica and died left the owner with two replicas permanently. | After 5 s the owner reacquires at a higher epoch. |
| An abort could use only e+2. | With one such promise and one dead server it never reached a quorum. | After 5 s it reacquires too. |

Reacquiring at once was rejected: the owner would then defeat every forced takeover whose fences arrive at different times.
Reacquisition keeps its pipelined data records, which is safe only because a takeover touches the data logs after committing its
ownership record. Fencing them during the lease wait would save two round trips in 3 s.

Abort and reacquisition run in a task that the group owns. If they ran in the caller's, a cancelled and repeated abort would
recover twice in one epoch, and could put two different records at one position.

## Evidence

`tests/simulation/replication/random_fault_test.cc` runs three hosts against four storage servers with kills, power loss, freezes,
one-way partitions, resets, clock drift, membership changes and cancellation. After every event it checks that at most one host
can serve. It checks every read for freshness, and progress and identical replicas after the faults end. Seeds 1 to 1,200 gave no
violation in 23,039 handoffs, 34,782 aborts, 4,683 reacquisitions by a source in doubt and 6,658 attaches or takeovers.

| Removed guard | First seed with a violation |
|---|---|
| `lease_wait`, `read_floor`, `tail_recovery` | 1 |
| `lease_change_check` | 4 |
| `commit_quorum` | 8 |
| `lease_check`, `resumed_record` | 9 |

The first version of that test also passed, but did not detect the removal of `lease_change_check` or `resumed_record` in 40 to
60 s of seeds. Its owners were never idle, so a rejected write revealed each takeover, and faults at random times almost never
fell between two steps that are 0.4 ms apart. It now has idle periods and partitions at the steps of a handoff.

Running the directed tests under 40 other seeds found one defect. In 2 of 800 races of three attaches, two succeeded: after a
split vote, a retry saw the winner's promise but not yet its record, and fenced it. The lease wait kept that safe, but an attach
had acted as a takeover. It used to yield to a promise without a record only on its first attempt, and now yields to every new one.

## Known limits

These cost availability, not safety.

- A takeover that fences a quorum and then dies ends the owner's ownership. So does a membership change that copies a failed
  takeover's promise to a quorum within the 5 s.
- A source in doubt that can reach only two replicas, one of them with a `RESUMED` record, gives up. If the destination crashed
  before that record committed, the VM restarts.

[Model checking](model-checking.md) covers four more such limits, which were removed.
