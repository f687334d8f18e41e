# No recovery accepts a loss by default

## Problem

[Two](known-log-end.md) earlier [decisions](catalog-availability.md) continued a log from two replicas that could both lack its last record: after `storage declare-lost`, and for the catalog after a restore of etcd.
Model-run tests lost a flushed write to each on real processes, where 0.2.0 had waited. No option was timed; they differ in the cases that they cover.

## The declaration

`declare-lost` alone starts rebuilds and permits `storage recover`. `--accept-data-loss` is stored beside it, and only such a declaration reaches a log's layout, where it lets two virtual votes count,
or starts the automatic recovery. Ownership logs wait too: one can have the only record of a pin.

## Recognizing a restore of etcd

An ordinary power loss with one dead server must not stop the catalog, and to the two other members it looks like a restore beside a rollback. The leader therefore has to recognize the restore itself.

| Option | Result |
|---|---|
| The controller and the acquiring host sync the position before an attach. | Not built. It adds a sync to each attach, and proves nothing if those two machines are absent too. |
| etcd's cluster ID | A restore with the same peer addresses and token derives the same ID. |
| etcd's Raft term | A young cluster and a restored one have the same. |
| A node knows a later position than etcd. | Used. It covers an empty etcd and a revert of its directories, but only once such a node reports. |
| etcd's Raft index is below the one in the marker. | Used. `etcdctl snapshot restore` starts a new Raft log, and nothing else lowers the index. It needs no node. |

The leader reads the index once, and adds one for each of its commits, which gives a lower bound without a further request. The finding is stored, because the new log passes the old index in time.
A backup from the first dozen or so transactions of a Raft log, or from 0.3.0, has no index that is high enough, and relies on the nodes.

A member that answers but is quarantined does not end the wait, as for every other log.
