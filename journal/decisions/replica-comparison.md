# Verifying copies without trusting one index

## Problem

One flipped bit in an index table made a rebuild omit every later extent, because the iterator reported the end of the map instead of an error.
The new replica answered about half of all reads with zeros, and status was healthy. Nothing compared replicas except `storage verify`, which needed
them to stay at one position, so it failed on disks in use. It also read 1 MiB windows, so its cost followed the spread of the data.

The same copy had four other faults. It staged a second copy, held one snapshot that garbage collection could destroy, kept no progress, and
scanned the whole index for one missed write. One corrupt block failed it forever.

## Options

| Option | Why not, or why |
|---|---|
| A digest of a snapshot at an agreed position | Needs all replicas to pin a future position, and long snapshots were already a fault. A digest also says nothing about where or who. |
| A running digest or sector count in each log | Writes to the index are blind, so an overwrite would need a read. Stored replicas would need a full scan to get one, and would get the wrong one if they were already incomplete. |
| Compare the copy with its source again | The second scan hits the same corrupt block. |
| **Compare versions sector by sector, with two peers** | Chosen. A sector's version only grows, so replicas at different positions are comparable, and the result says who must copy what. |

These were reasoned, not built.

## Wrong guesses

- *The majority is right.* A copy is no independent vote: an incomplete source and its copy outvote the complete replica, and the repair would
  destroy the last good version. The highest version wins instead. A majority decides only between different bytes of one version.
- *Then versions are enough.* After a rollback, two histories use the same sequences, and the highest version can be from the lost one. Positions
  alone show a fork only until the new history overtakes the old. Each log now keeps the ends of its last 32 epochs.
- *Refuse reads until a replica is verified.* After an upgrade no replica is, so the pool would stop for a scan of every index. Each read is
  checked with a peer instead.
- *Any difference makes a read unsafe.* An unverified replica with a lost extent answered `BEHIND` forever, because its peer's index showed data, so the
  host waited instead of returning `EIO`. A test found this.
- *A lost extent can always be repaired from the returning peer.* That peer held the intact copy in its tail. Its catch-up replaced the tail and copied
  the lost extent over it. It now applies the records that the source's history includes first. A test found this too.
- *A lost extent is always safe to pass on.* The random simulation had a record on one server only, where it was then corrupted. The other two copied it as a
  lost extent and skipped the owner's intact resend as a repetition, so one flipped bit cost the sector. Voters no longer copy a corrupt tail record.
- *Every read error is corruption.* Three devices that failed for a moment gave the guest `EIO`. The engine now writes a probe first.

## Copying in place

A replica may hold committed versions beyond its position: a read gets the version at its minimum or a newer one, and replaying the records in between
ends in the same state. So the copy needs no snapshot and no staging, and a cursor of one offset and one sequence makes it resumable from any peer. The
price is an index checkpoint before each installation. Export snapshots and their relocation by garbage collection are gone.

The highest version of each 64 MiB range is a key of its own in the index, raised by each checkpoint. A table in memory was simpler, but is empty after a
power loss on all servers, which is when every log needs a small catch-up.
