# Exports of changes, imports of disks, and used bytes

## Problem

In an operator's trial, `disk export` of a database failed 3 of 3 times, because the disk changed. A restore needed an image that could never be deleted. One tenant
filled the pool, and no command showed which. Snapshots give a stable state to export. This entry covers what was built on them.

The times below are from `benchmarks/measure_exports.py` on a busy machine. Only the options with times were built.

## Reading a chain

The old reader asked the overlay for each window of 1 MiB, and then the base image. With 100 layers that is up to 100 reads in series for each window. The reader now keeps a
page of each layer's allocation, and reads a window only from the layers that have an extent in it. Exports, `image create`, merges and flattening all use it.

The changes between two snapshots are the layers between them, so storage needs no change tracking. A zero extent is reported only where the older snapshot has data. Otherwise one
`fstrim` of a 16 TiB disk would need 16 GiB of qcow2 tables.

## The file of changes

| Option | Result |
|---|---|
| Write qcow2 ourselves | No process to start, but a second implementation of the format in the one file that must be right |
| `qemu-nbd` with the default clusters of 64 KiB | Wrong. QEMU fills the rest of a partly written cluster with zeros, which hide the backing file after a rebase. |
| The same, with the changes rounded to clusters | Right, but a change of 4 KiB reads and stores 64 KiB. |
| Clusters of 512 bytes | The L1 table limits the disk to 128 GiB. |
| **Clusters of 16 KiB with subclusters of 512 bytes** | Exact for every sector, up to 64 TiB. 10,000 scattered blocks, or 39 MiB, make a file of 149 MiB. |

The file names no backing file, because `qemu-img check` and `map` would fail wherever that name does not resolve. But it then looks like a whole disk, and an import would
silently give a disk of holes. An empty, disabled bitmap marks it. The `qemu-img convert` that follows the rebase drops the bitmap.

Sending 16 writes at once to `qemu-nbd` was built and reverted, in the commit "Send 16 writes at once to qemu-nbd in an export":

| Case, three runs each | One write at a time | 16 at once |
|---|---|---|
| 1 GiB, whole | 4.5 to 4.9 s | 4.2 to 4.5 s |
| 10,000 scattered blocks | 1.3 to 2.4 s | 1.0 to 1.4 s |
| The same in 100 snapshots | 1.9 to 2.2 s | 1.6 to 1.8 s |

The guess was that the round trips dominate. They do not: a raw export, without `qemu-nbd`, took 3.5 to 4.5 s. The small gain would make a backup depend on how QEMU orders
a write and a zeroing inside one cluster.

## Importing a disk

| Option | Result |
|---|---|
| Import an image, clone it, flatten the clone, delete the image | Two copies, and four commands that a crash can separate |
| Create the disk, and write to it | Every command on disks would have to know of an incomplete one, also after a failover. |
| **Write a layer, and add the disk in the transaction that seals it** | The collector already deletes a layer without a reference. The cost is that overwrites do not free the imported data before a snapshot has been deleted. |

## Used bytes

Each server already lists the live bytes of its replicas for the scan, so the lists cost nothing more. They are up to 30 s old, which an operator who has just written data would take
for a bug, so `show` asks one replica of each log. Its first version waited up to 500 ms, and a simulation test that polls `GetDisk` failed for 23 of 40 seeds:
a listing waits for a slow device. The query now waits 20 ms, and the refresh continues without it. Adding the figures to the reports would make the leader's work grow with the writing disks.

The lists showed 0 bytes for up to 30 s for a new snapshot, and for a disk whose merge had copied its data to new logs. The controller now asks once more, 3 s after it has sealed or written a layer.

Each byte counts once: for the disk or snapshot that wrote it. A count of all that a disk can read would bill a base image to each clone.

## The overcommit limit

It is off by default. A fixed ratio would, after an upgrade, refuse every new disk in a thin pool that is already above it, and it does not stop one writer from filling the pool. The
servers' refusal of the fastest growth does, and is on by default.
