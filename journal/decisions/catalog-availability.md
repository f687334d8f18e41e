# Keeping the catalog available, and continuing it after a loss

## Problem

With the catalog in a log on storage, every repair needs the catalog, and the catalog needs storage. The redesign named four circular waits: a failover during a storage outage,
a power loss with one catalog server dead, two lost servers of three, and a full pool. All results below are from the simulation unless they name real processes.

## Witnesses

| Option | Outcome |
|---|---|
| Only the membership on nodes | It locates the catalog, but after a restore of etcd nobody knows its end, so all three members must vote. One dead server then stops a site. |
| Membership and position on servers | With three servers, the rolled-back one loses its witness with its data, and the lagging one may have been down. |
| Both on hosts too (chosen) | `WitnessOnAHostRevealsARollbackBesideARestore` is the case that only a host decides. |

The position changes every few seconds even in an idle cluster, because the leader stores the servers' counters. Hosts therefore write the file at most every 5 s, like their other witnesses.

## Reserve

The first idea was a flag in the append, or a label. A server can instead recognize the log by its ID, which derives from the cluster ID anyway: random IDs end near 2^63, so the
prefix `101` was free. That covers appends, catch-ups and the client's own check without a format change. The catalog gets only half of the last reserve, because garbage collection needs the rest.

## The state "recovered, but not yet marked"

A leader can crash between the forced recovery of the log and the marking of its records. The next one must not serve those records.

| Option | Outcome |
|---|---|
| A request key in etcd | A second restore forgets it, which is the fault that this design is about. |
| A generation in the high bits of the membership number, and in the cluster's record | It works, but needs a second numbering, and one more field. It was declared, and removed before any code used it. |
| A new log for each recovery | Atomic, but witnesses and IDs need generations, and the old replica must be read without a quorum. |
| Compare the head's epoch with the log's minimum epoch (chosen) | No new state. The snapshot with the marks writes the head, and so ends the condition atomically. |

The last option needs every forced recovery of this log to be a potentially lossy one. A first plan also used forced recoveries for two rebooted members; those are vouched for instead.
The refused upgrade reuses the condition: its log is created with a minimum epoch.

## What a confirmation can do

The first design only refused a contradicted record. That leaves the name unusable forever, because an unconfirmed object cannot be deleted either. A separate command to drop a record
would not help a VM that runs although it is recorded as stopped. `--force` covers both, but never overrides the check for a second owner.

## Repairs without a quorum

The ordinary repair waits for the catalog before each step. Three of its steps can be what the quorum needs: the creation of a missing replica, the promotion of a learner under a joint
membership, and the reset of a damaged shard that an operator has declared lost. None needs a new record, so a read-only leader performs them.
