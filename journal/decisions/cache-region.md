# A cache that survives its daemon

## Problem

A crash of `handoff-host` rebooted every guest and lost their unflushed writes. A prototype had shown that QEMU reconnects within 70 ms if another process holds the memory and the socket, but it had
no index to recover. The goals were a stall of 500 ms with 64 VMs and 32 GiB dirty, and a write path that costs at most 5% more. A `SIGKILL` can strike between any two instructions.

All figures are from a 32-core virtual machine at a load average of 10 to 60, unless they say otherwise. `680597bf` is the code without the region.

## What to keep

| Option | Recovery | Why not |
|---|---|---|
| A log of writes beside the cache | Replay | Every write is copied twice, and clean blocks are lost. Not built. |
| Crash-consistent indexes and queues in shared memory | Constant | Each B-tree split and list operation needs its own ordering argument, and the containers become part of the format that an upgrade must keep. Not built. |
| **One descriptor for each block, and a rebuild** | 1.1 s of CPU time for 8.4 million blocks; 239 ms on up to 32 threads | |

The descriptor is the first 24 bytes of the block's existing metadata, which grew from 48 bytes to one cache line. Publishing therefore touches no further line, and the recovery needs no memory for that metadata.

The order of dirty blocks is not stored. It serves only the age limit and flushes, and every recovered block precedes every new write. They are all due at once, so a crash loop cannot extend the age limit. The price is a
background writeback after each reload. The order between discards and writes needs no sequence number either: a discard invalidates the sectors, so one that is still uncommitted is newer.

## The exit was the bottleneck

We expected the index to decide the stall. A test of 1 GiB showed that the killed process needs 66 to 74 ms to unmap the small pages of a memfd: over 2 s for 32 GiB, before the successor may start.
`MADV_HUGEPAGE` has no effect on a memfd under the usual `shmem_enabled=never`.

| Pages | Exit for 1 GiB | Touching each page in the next process |
|---|---|---|
| Small | 66 to 74 ms | 255 to 275 ms |
| `MADV_COLLAPSE`, with the mapping not aligned to 2 MiB | The same: the call failed with `EINVAL` | The same |
| `MADV_COLLAPSE`, aligned | 0.6 to 0.8 ms | 6 ms |

The collapse runs on the population thread. It took 0.3 to 2.7 s for each GiB on this machine, so the benchmark's writer, at over 1 GiB/s, outran it: killed 2 s after writing 8 GiB, the process needed 324 ms to exit.
The thread catches up later. A collapse on the event loop would close that gap, but would stall a destination's guests for milliseconds.
Collapsing the whole backlog in one call took 17 s instead of 21 s for 4 GiB, in one run at a load average of 100 that polled every 2 s. That shows no gain, so it was not kept.

## Overwriting a dirty block

A crash in the middle of the copy tears a sector whose old contents were acknowledged. QEMU repeats the write, which hides that: with the redo buffer removed, 2,000 simulated crashes under a guest that repeats its requests showed no violation.
It shows when the guest ends in the same crash, or reads first. The mutation test therefore ends the guest.

| Option | Cost |
|---|---|
| Copy on write | A write of 512 bytes copies the other 3.5 KiB from cold memory, and records in flight point to the old block. Not built. |
| **A redo buffer for each disk** | One more copy of the written bytes, only if they replace sectors of an uncommitted block |

| Random 4 KiB writes, ns, three alternating runs | 1 MiB | 1 GiB |
|---|---|---|
| `680597bf` | 245, 237, 243 | 1,379, 1,550, 1,507 |
| Region with the redo buffer | 276, 278, 401 | 1,349, 1,411, 1,771 |
| The same, and the block is prefetched before the first copy | 282, 285, 336 | 1,251, 1,438, 1,319 |

The hot case is 17% slower inside the cache, and about 1% of the 4,500 ns that a write through NBD costs the daemon. Comparing the two daemons under `fio` failed: at a load average of 100, equal runs differed by 60%.
In a profile of the hot case, the publishing function had 2.2% of the daemon's samples, and all copies 1.3%.

[Two later series](../earlier-figures.md#the-cache-region) compared the daemons again. We expected a machine that ran nothing else to decide it, but its physical host had other tenants, and its runs were minutes apart:
the three pairs of `680597bf` and `1c620f15` differed by +33%, -8% and +9% of CPU time at depth 32, and by +17%, -8% and +30% at depth 1. Ten pairs of adjacent 2 s runs on the shared machine,
in alternating order, had a much smaller spread, and their medians differed by -2%. Their newer build was a few commits before `1c620f15`, with the same cache and NBD server.

## Proving that nothing is missing

A checksum finds a changed descriptor, but not one that has become zero, and does not say whose it was. Each disk therefore counts its uncommitted descriptors. The count and a descriptor cannot change in one store, so the
count's word also names the descriptor that is changing. That gave the first write to a block its atomicity for free. A corrupt descriptor is simply dropped, and the count decides whether that costs a guest.

Block data has no checksum. The recovery could not verify 32 GiB in time, and a stray write into a dirty block reaches storage just as well without a crash.

## Ownership

The reacquisition after a graceful stop already needed neither the controller nor a lease wait. What was new:

- The epoch is published before its record is sent. Otherwise a second crash makes the daemon take its own record for a successor's, and kill the guests.
- A restarted source cannot use the abort epoch e+2, which its previous process may have promised. It uses an election epoch.
- Its first version probed once more between the end of the doubt and the fence. A delayed `RESUMED` record could arrive in that time. It now fences at once, like a live source.
  With only daemon crashes, that first version reported 24 of 35,848 simulated migrations as failed. None of the 8,303 crashes rebooted a guest.
