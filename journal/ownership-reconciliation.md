# Reconciling ownership with hosts

## Problem

A report that a host built before it executed a command can arrive after the response. Believing it makes the controller
restart a running VM. Ignoring reports makes it miss crashes, lost responses and migrations that ended during a failover.

## Options

| Option | Why not |
|---|---|
| Sequence numbers in reports and responses | A lost response has no number, and incarnations have no order. |
| Ignore reports for some time after a command | No delay is long enough for a frozen process. |
| **A report only triggers a new query, under the group's lock** | Chosen. The answer is newer than every answered command. It costs one extra request for each host whose report differs. |

## Wrong guesses

- *`TAKEOVER_IF_EXPIRED` is enough for every restart.* One heartbeat renews all leases of a host shard, so a host that
  dropped one group without detaching it keeps that lease alive indefinitely. The controller now probes the ownership log,
  asks the lease holder whether it has the group, probes again to exclude a handoff in between, and only then forces the
  takeover. Probing first also means that a host partitioned only from the controller causes no etcd writes.
- *Deleting the old ownership log is enough when a disk changes groups.* A delayed command that fenced that log just
  before the deletion computes the same epoch for the data logs as the new group's first owner. The controller therefore
  acquires the old group itself first. A disk that was never attached has no ownership log, so creating a VM on a new disk
  pays nothing for this.
- *An interrupted deletion of that log can be left to the next command.* The random fault test failed 4 of 1,000 seeds:
  the next command could not distinguish it from a restored backup, and refused. The intent is now stored first. The same
  number of seeds then passed.
- *An incomplete import can always be deleted.* A backup made during the import would then delete an image that has
  clones. A finished import deletes its ownership log, and the controller checks that on storage first.

The first run also had failures from a bug in the test, which left a node frozen if it was frozen while powered off.
