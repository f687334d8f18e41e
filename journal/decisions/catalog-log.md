# The catalog as a log on storage

## Problem

etcd can go back in time, and nothing detected that. Every leader therefore distrusted every record, and rebuilt missing ones from labels. Labels hold only
the facts of a creation, so deletion, order and absence were inferred from whichever servers answered. Nine known issues of 0.2.0 were wrong inferences, and each earlier fix had
produced new ones. [The model](catalog-model.md) and [the availability rules](catalog-availability.md) have their own entries.

## Options

| Choice | Taken | Rejected |
|---|---|---|
| What the leader holds | One `ReplicatedLog`, with the fence and recovery of every other log | An ownership group, as for an import. Its lease only protects cached reads, and would add up to 3 s to each failover. It also has two memberships and two known ends. |
| How a leader knows that etcd is current | A hash of all records, in the log's head | A transaction number. It misses an edited or damaged record and a backup from a branch that a recovery gave up, and an interrupted replay needs a flag. The hash costs one SHA-256 for each record in a load. |
| Replay | The last transaction if that gives the hash, else the whole log and a difference | Every suffix. It needs a proof of lineage, and saves time only after a restore. |
| Bounded size | Frames, and a compaction in steps of 128 KiB between transactions | One slot for each key, overwritten in place. It needs no compaction, but each failover would read the whole log or store the slots in etcd. |
| Source of a compaction | A copy of the serialized records in the leader | etcd, whose damage would then reach the log. The copy costs the records' size in memory: 41 MiB at 60,000 VMs, by the figure in `docs/scale.md`. |
| Acting on unverified records | Build the term at once, hold back its effects, and discard it if the replay changes a record | No term until the log is open. A failover in a storage outage would then end every run lease. |
| Holding back effects | `sync()` blocks, and the RPC clients delay every method that is not on a list of read-only ones | Failing the calls. A delay is what a network may do anyway, so no caller needs a new case. A failure would count against hosts and start backoffs. |

## What went wrong

- **Epochs from etcd alone.** The first design stored the highest epoch in etcd before each fence. The model found a restore plus a rollback that reuses one. Epochs are now at least the wall time.
- **Vouching as the etcd leader.** A restore can bring back a deposed leader's key. A holder now vouches only after a probe, or acquires the log again at its known end.
- **The cluster's ID.** Nodes learn it from a leader that has a catalog. An etcd lost in that second left a log whose ID nobody knew, in 12 of 30 random runs with that fault. The leader now lists the replicas.
- **An empty etcd answered queries** with empty lists, and three emptied servers formed a new cluster beside hosts that knew the old one. Both are refused now.
- **Witnesses** of sync counters were records, so a read-only leader stored none, and its successor missed a rollback. They now go to etcd meanwhile.
- **An epoch start that never committed.** I guessed that the only replica with the tail had been quarantined, and added a new acquisition after 10 s. The same stall then repeated for ever. The cause was in
  the sender, which took two unconfirmed replicas as proof that a committed record was lost. The timeout remains for the case that I had guessed, which no test has shown.
- **A new cluster waited 3 s** for servers of an older one before its first command. A local cluster knows that it is new, and passes `--new-cluster`.

## The load

The nodes' timeouts began when their records were loaded, so a load of over 5 s marked every host down. They now begin at its end, and the load yields every 1,000 records.
With delayed reads of etcd and a load of 7.4 s, no host was marked down.

etcd visits every key of a requested range, whatever the limit. Keys visited to read 50,000 in pages of 100, in the simulation:

| Range of each request | Keys visited |
|---|---|
| The whole remainder | 12.5 million (computed) |
| The prefix that the last page shares, then the whole remainder | 4.3 million |
| Each shared prefix, longest first | Below 1.25 million, which the test requires |

The last is O(n log n) in etcd, and the controller's own work is linear apart from its maps.

## Not measured

The latency of a transaction, the time of a replay and the leader's memory were not measured on real processes. A transaction adds one replicated append, and a command one probe.
