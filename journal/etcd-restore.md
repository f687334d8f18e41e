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
