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

## Owners that a restored backup lacks

A disk that was first opened, or joined a VM, after an etcd backup has no live ownership log in the restored records. Until
its group was adopted, a command created a second ownership log, whose election knew nothing of the owner's lease, or
deleted the disk. A review found this by reading, and 11 simulation cases reproduced it. `disk delete` also ignored the
lease on a recorded ownership log.

| Option | Why not |
|---|---|
| Delay commands after a failover | No delay is long enough: a group with a reused name is adopted only after an operator's command. |
| Refuse while the data log's holder has a live lease | One heartbeat renews all leases of a host shard, so the lease outlives a detachment. |
| Refuse if the data log's epoch is above the recorded one | It refuses forever if the newer VM was deleted before the restore, or if the record is older than the field. |
| Always search the servers for an unknown ownership log | Each new VM would list every replica, and would fail while any two servers are down. |
| **Compare the epochs, and search only if the data log's is higher** | Chosen. Normal operation pays one probe for each disk when it changes groups or is deleted. A migration pays nothing. |

The epoch is stored for each disk (`released_epoch`), because the maximum over a VM's disks could hide a newer owner of one
of them. A disk whose last ownership log was deleted before the field existed is searched for until it has a new one.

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
