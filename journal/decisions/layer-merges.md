# Deleting a snapshot: merging layers behind running hosts

## Problem

The storage engine keeps one version of a sector, so a snapshot is a sealed set of logs, and the disk continues on new ones. Deleting the snapshot must free the data that later writes hide, and
must shorten the chain. The usual case is a backup rotation, which deletes the oldest snapshot every night: its layer has nearly the whole disk, and its child has one day's writes.
Hosts read these layers without the controller, and cache their blocks by volume ID.

## Options

| Option | Cost | Result |
|---|---|---|
| Copy both layers to new logs | Parent and child | Built, because every layer stays immutable. It rewrites the whole disk each night. It remains for a child with more logs than its parent. |
| Copy the parent's visible data into the child | Parent | Not built. It has the same cost, and writes ranges that readers do see. |
| Append the child to the parent's logs | Child | Chosen. Every reader passes through the child, which hides each range that changes. |

With a parent of 512 MiB and a child of 32 MiB, appending took 0.25 to 0.40 s, and copying both 1.8 to 2.3 s, in three alternating runs of `benchmarks/measure_merges.py` on a busy machine.
A child of 8,192 scattered blocks, which is the same 32 MiB, took 0.62 to 0.92 s.

The merged layer keeps the child's record and ID, so no descendant changes, however many clones there are. Only its volume ID, which hosts cache by, is new.

## The latest snapshot

Its child is the writable overlay. Discarding the overlay's allocated ranges in the parent would free the space with no seal, no stall and no new cache identity. It was rejected for a race: a host finds a range
unallocated in the overlay, a write to it commits, the controller discards it in the parent, and the host's read then returns zeros. So the controller seals the overlay without a snapshot, and merges that.

The remaining layer cannot become writable again without a third protocol on the host. A disk that has had a snapshot therefore keeps one layer, and what it overwrites there is freed only after its next snapshot.

## A full pool

The first version only merged. That needs the child's size in free space, so the deletion of a snapshot freed nothing in a full pool, and each retry would have filled the servers again.
A sealed child has no such race, and discards are accepted on a full server. The controller now compares the child's size with the free space first. If it does not fit, it discards the child's ranges in the parent,
which frees exactly what the merge would, and merges later.

The seal of the overlay has a cost of its own there. In a test with servers of 256 MiB that another disk had filled, a disk with 100 MiB in its overlay could overwrite all of it. After the deletion of its
snapshot of 1 MiB, it got `ENOSPC` at the ninth MiB, because each overwrite had become growth. If the merge does not fit, the seal now waits unless the layer has at least half as much data as the overlay, and
the same overwrites succeed. The sizes only bound the gain: two large layers that do not overlap are still sealed for nothing. The exact overlap would cost a scan of both allocations at each retry.

## The creation is never undone

The first design kept the next overlay beside the disk's volume until the owner had answered. Every user of a disk's volume would have needed a case for that state, and an abort would have had to withdraw delayed requests.
The catalog instead switches at once, and every acquisition completes the seal. A snapshot that may lack unflushed writes loses only its name, and its layer is merged like any other.

The logs of 16 disks do not fit in one transaction of 126 records, so their parent changes after it, and a new leader repeats that.

## Lossy recovery of the catalog

An old record can name a snapshot whose logs a merge has since overwritten, or an overlay that has since been sealed. A confirmation therefore compares each layer with its sealed positions, and looks for a later
volume of the disk in the labels. It refuses, and adopts only a seal whose logs it still has records for. Rebuilding chains from labels would have reversed [the rule](../../docs/concepts/controller.md#objects-without-a-record) that labels create no record.

## What the tests detect

| Removed guard | Failing simulation tests |
|---|---|
| Hosts must acknowledge the new chain before the old logs are deleted | 9 |
| A seal in a takeover erases the snapshot | None of the first crash tests, in which the controller had already given up on the owner. A test with an owner that is cut off from storage was added, and fails. |
| A merge confirms the leadership after its acquisition | None. The successor also deletes the merge's ownership log, and the simulated leader steps down before it sends anything. The guard covers a pause inside the acquisition. |
