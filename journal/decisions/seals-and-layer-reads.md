# Sealing a running disk, and reading through its layers

## Problem

A snapshot must have every acknowledged write, also those in the host's cache, and stall the guest for at most 50 ms with 2 GiB dirty. It must be whole or absent after any crash. With 100 snapshots,
uncached reads should keep 80% of their speed, and the pause its length. The storage engine has one version of a sector, so a snapshot is a switch to new logs.

All figures are from a local cluster on a machine that other programs kept busy. [The performance page](../earlier-figures.md#snapshots) has the method.

## The switch

| Option | Result |
|---|---|
| Freeze the dirty blocks, and write them to the old logs afterwards | Not built. The instant would be the start of the command, but the cache and its region would need two versions of a block, and a handoff two generations of logs. |
| The owner commits the switch in its ownership log, and the controller rolls an intent back if it finds none | The first plan. Every later record would have to repeat the switch, and that log is deleted when a disk changes its group. A rollback also races with a delayed request. |
| Append the seal in the present epoch | Not built. It needs two syncs instead of five, but a second path by which a holder gains logs, with its own crash states. |
| The catalog commits, and every acquisition completes the switch | Chosen. It is the path of a resize, so crashes of the daemon, takeovers and forced recoveries needed no new state. |

The remaining question is whether the layer has the unflushed writes. The seal answers it durably: it says whether a takeover wrote it. A snapshot may be absent, so the controller drops its name in that case.

The instant is the end of the writeback and not the start of the command, which the promise allows. The command then takes 5 to 9 s with 2 GiB dirty, and the stall was 9 to 18 ms in eight of nine runs.
In the ninth it was 75 ms, while other programs made every synced write take 12 ms. Five syncs in sequence are the price of the simpler protocol, and the third option is the way to lower it.

A resize used to empty the disk's cache. The clean blocks now move to the next cache by a swap of two tables. The region's owner ID moves only after the old group record is erased: with both records present, a recovery
would give the blocks to one of them, and a second crash could revive stale ones.

## Reads

| Option | Result |
|---|---|
| Ask the layers in turn | Not built: up to 100 round trips |
| Cache a chain as one image, under its newest layer's ID | Not built. It needs no change of the cache, but a VM's first snapshot would end the sharing of its base image, and each later one would empty its part of the cache. |
| Cache blocks by volume, with one merged map for each chain | Chosen: one lookup and one request for each extent |

The map takes each layer's reply whole and keeps the newest layer of each range, with a set of scanned ranges for each layer. Resolving fixed windows instead would cost a request to each layer for each window, or discard most of each reply.

The table has the speed with 100 layers over that with none, for a 512 MiB disk. Each row includes the earlier ones. The noise is larger than most single gains.

| Change | Random, depth 1 | Random, depth 32 | Sequential |
|---|---|---|---|
| First version, five runs | 0.64 to 0.87 | 0.80 to 1.09 | 0.57 to 0.76 |
| The next overlay stays on the same servers and shard, three runs | 0.62 to 1.50 | 0.99 to 1.31 | 0.54 to 0.69 |
| A fill wakes its own shard's readers without an eventfd; a read of the oldest volume spans only hidden ranges up to 16 KiB; three runs | 0.83 to 1.17 | 0.75 to 1.17 | 0.73 to 0.79 |

- Wrong guess: that cold storage shards explained the gap at depth 1. The placement changed nothing measurable. It stays for availability, because 100 random replica sets make a disk depend on nearly every pair of servers.
- Wrong guess: that one request for the oldest volume is always best. With 40% of the disk in newer layers, it read 1.4 times the data.
- The last two changes were not measured apart. Only the first can affect reads of one block.
- Sequential reads miss the goal. Each extent of a layer is a request, and a read of a chain is copied once more than a read of an overlay. Not tried: one request for all of a layer's extents in a range, and replies that share the fills' buffers.

## What the simulation found

Neither lost data. The directed tests missed both, and a few hundred random seeds found them.

- The servers lost power between the owner's probe and its reacquisition, and one replica of the new overlay was quarantined. The owner vouched only for logs in which it had a committed record, so the running guest waited for an operator.
  It now counts the new overlay as known and empty. That also lets a seal proceed on two virtual servers.
- A takeover that the controller did not know had a chain whose logs a merge then deleted, and its guest got `EIO`. Such a read now waits for the next chain.

A directed test with a second seed showed a stall of 98 ms on a link of 100 MiB/s. The convergence had measured its minimum latency behind the queue of the preceding flush, so 3 MB counted as converged, and the third
replica's share of that delayed the reacquisition. The owner now continues until the estimated flush takes 8 ms, for at most 2 s. 80 seeds then stayed below 50 ms. The figures of the stall above predate this.

A review found that each volume takes one of the 2^20 address ranges of the shared cache, for the lifetime of the region. Hourly snapshots of 128 disks would have wrapped around within a year, and served another layer's blocks. Ranges without blocks are now reused.
