# Versions for storage addresses

## Problem

A host could not tell which of two addresses of a server was newer, so it adopted another one only while its own was unreachable.
An idle connection counts as reachable, so the host ignored the update, and it passed the addresses of its first layout to handoff
destinations and to its clean-stop file. Flushes then hung while the status was healthy.

## Options

| Option | Result |
|---|---|
| Always adopt the controller's address | A delayed command, or a membership from a storage server, could restore an old one. |
| The server counts its own moves | It needs another durable file in the data directory. |
| The controller assigns a version | Chosen. It is at least the wall time, so that it also rises across an etcd restore. |

## Delivery

A stored flag per group said that its hosts might have an old layout. It was cleared when a restarting host answered "not found",
and an etcd restore lost it. It is gone: each leader sends every layout at the first report of each host process, and a failed update
is repeated until the group's record no longer lists that host. The cost is one request per group after a failover.

A fill of the shared base-image cache outlived the disk that started it. It then received no layouts, while other disks waited for it.
It now ends with its disk, and a waiter starts its own.
