# Recovering what a restored etcd backup lacks

## Problem

Only etcd knew which logs form a volume. After a restore, hosts described the groups that they had open, but a disk that
was created after the backup and then detached was unreachable, although storage had all of its data. A VM that was first
started after the backup had a similar gap: its group was recorded, but not its ownership log, so it could not migrate.

## Options

| Option | Result |
|---|---|
| Read the layout from ownership records | Not built. They have no names or sizes, and a disk that leaves a VM has no ownership log. |
| A catalog log on storage that mirrors etcd | Not built. It is a second replicated store, with its own owner, that must agree with the first. |
| The log's metadata value | Not built. Writing it needs an epoch, so each `disk create` would need an acquisition. |
| A label in each replica's attributes, set by `CreateLog` | Chosen. It needs no further request or sync, and replacements copy it. |

Labels on data logs alone would be unsafe. A host that is cut off from the controller can still serve the disk under a
lease, and a recovered disk without its ownership log would get a second one, and a second owner. Ownership logs therefore
have labels too. The group is rebuilt without an owner, which is the state of a VM that was started after the backup, and
the existing lease checks apply.

The cost is that a replica rewrites its label with each promise: the disk's or VM's name and specification, and a few IDs.

## Commands on an incomplete inventory

A restore is not observable: the controller only sees records. `image delete`, `check-reboot` and a decommission trusted the absence
of a record, and destroyed the base image of a running clone or approved a reboot that cost a quorum.

| Option | Result |
|---|---|
| Detect the restore, with a counter that nodes witness | Not built. Every node would have to store it, and the search would still be needed. |
| A stored "complete" flag | A backup restores it. |
| Search the servers in each such command | Chosen. It costs one listing of every server, which the periodic scan does twice every 30 s. |

The search tolerates one silent server, and any number once one search of the term was complete. Leftovers of an interrupted creation,
import or deletion do not count as missing records, because no command could remove them and they would block forever.

A dead server that the backup lacked blocked every log that listed it. It is now recorded from the membership, as down.

## Stopped VMs

Storage could not tell a stop from a graceful restart of the host: both end with a `DETACHED` record. After a stop, the controller now
acquires the group once more and detaches it with `is_vm_stopped`. Passing the flag through the host would save those round trips, but
would miss a VM that is stopped while no host has it. The reconciler honors the flag only at an epoch that etcd does not know, so a
later `vm start` still wins.
