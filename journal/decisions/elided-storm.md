# Simulating the 5 TiB storm

## Problem

5 TiB are 1.3 billion cache blocks, so the simulator divided the data by 2,048 and the bandwidth by 64. That gave a pause p99 of 159 ms
and a drain of 1.49 times the floor, and nobody knew whether the product or the divisors were the cause.

## Options

| Option | Judgement |
|---|---|
| Links and devices that charge bulk bytes at a weight, and are preemptible | On paper: record sizes, windows and credits are constants in bytes, so the weight multiplies them. Preemption would assume the short pause that the run is to measure. |
| A backlog inside the cache only, with a model of storage | On paper: it leaves out credits and the engine's scheduling, which decide the result. |
| **Records of the real size whose bytes nobody touches** | Only the production cache's block lists are replaced, through a factory in `CacheOptions`. |

A payload starts with a marker of 32 bytes. Sockets and files charge for the rest and skip it. The linker wraps the CRC and SHA-256 calls. The
simulated index rewrites one file at each checkpoint, so these runs use a versioned map in memory.

## Mistakes

- Files first stored the marker. Readahead then brought it into a cache, and a warming message that began with that block elided the
  real bytes after it. The oracle reported those as corrupt. This cause was inferred, and the violation has not recurred since files store zeros.
- The draining VMs were created first, so placement balanced their replicas among themselves. In a random order, the busiest of 10 servers
  gets 3 to 12% more than the mean. The drain of 80 GiB went from 1.08 to 1.13 times the floor, together with one unrelated commit.
- A run of 2,000 hosts with a backlog of 16 MiB reached 80 GiB and was killed. Elided buffers in flight are resident, because they share huge pages.

Shifting the last record of each log by one block makes the check of the extents fail, as it must.

## What the storm showed

At the real bandwidth, the complete runs meet the goals ([figures](past-measurements.md#the-simulated-5-tib-storm)), so the divisors caused the 159 ms. The mechanism was not isolated at those
divisors; the queues are bounded in bytes, so they last longer on a slower link.

The full 5 TiB passed twice: 1.10 times the floor at `9017126` and 1.11 at `0016fc4`, both with a p99 of 11 ms. An earlier run's process ended at 3.6 TiB.

The pause is two commits, and each waits in the queue of a server's link, which is as fast as its device. With 100 hosts and 80 GiB, small messages waited
there 3 to 6 ms at the median and 7 to 10 ms at p99, and under 1.3 ms in the other direction. That queue of up to 30 MB for one port is more than TCP would leave
in a switch, so the default model limits the shared part to 2 ms. It lowered that run's p99 from 29 to 14 ms. It ignores loss, so the truth may lie on either side.

Credits followed only the device. The busiest replica fell 32 MiB behind, left the window and was caught up from a peer, in a healthy pool: 208 GiB of reads
for 1.25 TiB, or 28 GiB with FIFO links. With `--hosts 100 --draining-vms 16 --backlog 512MiB`:

| Variant | Device reads | Drain over floor |
|---|---|---|
| Before | 8.9 GiB | 1.12 |
| Bulk appends wait while a healthy replica lacks 4 MiB (not committed) | 0.4 GiB | 1.16 |
| `d2a39be`, which [paces by every replica's link](credit-pacing.md) among other changes | 0.05 GiB | 1.17 |

That drain is longer, presumably because it now includes the third replica. For 1.25 TiB, reads fell to 6.8 GiB, and the drain went from 1.08 to 1.07.

## Speed

The aim was 30 minutes, and it is missed. A MiB costs about 9 RPCs and 0.8 ms. The profile is flat, and its top entries are walks of trees and lists, which suggests cache misses. The machine
was shared, and equal runs differed by up to 40%.

| Change | Effect |
|---|---|
| Huge pages for the heap | 8.0 to 6.0 CPU seconds per simulated second, with 100 hosts |
| Separate mappings for elided buffers | 18.5 to 16.7 GiB, because catch-ups fill them with real zeros. Removed. |
| Profile-guided optimization with LTO | Within the noise: 41 and 34 s against 26 and 37 s. The runs of `5277bc3` used it. |
| One shard in each server | No clear gain |

Conservative parallel simulation, with the link delay of 50 µs as lookahead, is the remaining option. It needs sockets without shared state, and was not built.
