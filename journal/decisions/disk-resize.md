# Growing a disk

## Problem

A disk's size was only in etcd and in an immutable label. A restore after a resize would have truncated the disk. NBD has no resize, and
QEMU answers `block_resize` with "Cannot grow NBD nodes".

## Where the size is stored

1. **Only in etcd.** A restore hides the data beyond the old size.
2. **In the label.** A replica that misses the change never gets it, because a catch-up does not copy labels.
3. **In the first log's metadata.** Chosen. It is replicated and recovered like any record, and storage's format is unchanged.

etcd gets the size first, and the next acquisition commits it. In the other order, a delayed command could leave storage ahead of etcd
without a restore, and every open would need a probe.

Recording the new logs with the size, and rolling back if their creation fails, was rejected: a backup from between the two would list
deleted logs, and the disk would never open again. They are reserved and created first. Adding no logs would have kept a disk that grew
from 20 GiB to 16 TiB on three servers.

## The owner

Adding logs to a live group would keep the cache, but needs a second path through the ownership states. The resize instead uses the
reacquisition of a hot plug, and the VM's own clean blocks are fetched again.

That path flushed once, held requests, and flushed again. A fast writer refilled the cache during the first flush, and then waited 5.2, 2.5
and 0.09 s, at a load average of 44. With a migration's convergence before the hold it waited 8, 12 and 8 ms, at a load average of 26. In
`SlowLinkResizeTest`, which is deterministic, the wait fell from 2.3 s to under 0.3 s.

## The guest

QEMU takes the size from each handshake, so the host closes the connection and makes QEMU read a sector. libvirt 9.0 sets no
`reconnect-delay`, so an adopted domain is stopped meanwhile.
