# Batches on a device whose syncs slow down under load

On `saturated_device_wave.toml` (64 hosts, 840 VMs, 6 servers with 4 shards on one ext4 disk), `f59c5a9` stalled guests for seconds.
Urgent batches now grow with the sync latency under load, and a shard has one guest batch in flight, which bulk data joins.
That left bystanders' flushes and the drain slower than at `1200ce2`, which [a second series](#second-series) examined.

## Result

The unchanged scenario, alternating on an idle 32-core virtual machine with ext4, with 0 violations. Cells list the runs in order.

| Milliseconds | `1200ce2` | `ac172b6a` |
|---|---|---|
| Disk: pause p50 | 18.5, 18.7, 19.0 | 6.9, 6.8, 6.9 |
| Disk: pause p99 | 40, 41, 45 | 58, 31, 31 |
| Disk: longest stall | 160, 319, 160 | 253, 253, 276 |
| Disk: bystanders' flush p99 | 32, 214, 44 | 124, 168, 103 |
| Disk: drain, s | 19.4, 21.2, 22.3 | 27.7, 29.2, 25.8 |

With the data in a tmpfs, alternating, with 0 violations and no VM left behind. The machine's share of its host varied, and only the pause's ranges do not overlap.
As the scenario's header says, `1200ce2` ran with two steps and without populated memory.

| Milliseconds | `1200ce2` | `3d21efdf` |
|---|---|---|
| Pause p50 | 21.3, 19.8, 13.9 | 6.6, 5.1, 9.4 |
| Pause p99 | 40.8, 43.6, 24.6 | 14.3, 10.9, 22.5 |
| Longest stall | 192, 262, 83 | 82, 80, 82 |
| Bystanders' flush p99 | 34, 86, 13 | 17, 15, 28 |
| Drain, s | 20.5, 17.3, 15.1 | 14.8, 14.6, 16.4 |

The runs on the disk were not traced, so the cause of the remaining gap was unknown. The candidates were:

- Each shard keeps bulk data in the device however long its queue is. `1200ce2` delayed bulk batches, and had about 10 of 24 shards writing.
- `AppendMeter` and the hosts' record size still use the bulk batch size for guest flushes, so their windows take a batch for a queue.
- The one run without any overlap had a flush p99 of 49 ms. Its effect on the pause in a tmpfs was not measured.

## Cause

Every batch was traced, on an otherwise idle 32-core virtual machine. Its disk wrote about 700 MiB/s in some periods and 280-400 in
others, and the failure appeared only in the slow ones. Guests' flushes alone need about 240 MiB/s.

- The model measured the fixed cost only while the server was idle: about 1 ms. Under load a batch took 5-40 ms, of which the sync had a
  median of 39-50%. The model took all of that for transfer time, and shrank batches to 64 KiB. Where a probe queued behind another
  server, it grew them to 4 MiB instead.
- That size also limited guest batches. Two batches of one record in 20 ms are less than a busy shard's flushes, so their queue grew
  for seconds.
- Small, overlapping batches lowered the throughput. Three runs fit 470 MiB/s and 135 us for each batch (an **estimate**; the disk varied).

The emulated device adds a constant sync latency, which syncs do not share, so none of this appears there.

## Options on the real disk

The variants and the tracing are in the history of commit `5246ec4e`. One row for each run, in milliseconds, with 0 violations. "Short" runs have a warm-up of 8 s and a cooldown of 1 s.

| Variant | Pause p50; p99 | Longest stall | Bystanders' flush p99 | Drain, s |
|---|---|---|---|---|
| `1200ce2`, fast period | 17.0; 25.1 | 81 | 15 | 13.5 |
| `1200ce2`, possibly beside the remains of a run that timed out | 47.8; 250.6 | 807 | 294 | 50.0 |
| `1200ce2` | 21.2; 44.0 | 161 | 34 | 29.2 |
| Merged, unchanged | 18.4; 50.6 | 2,212 | 1,275 | 24.9 |
| | 16.9; 97.1 | 4,741 | 1,208 | 32.4 |
| The same, fast period | 5.9; 10.9 | 81 | 13 | 14.5 |
| Batches of at least 512 KiB | no result: the run timed out | | | |
| Urgent batches of up to 1 MiB | 11.4; 32.8 | 365 | 155 | 28.1 |
| That, and no overlap at all | 11.7; 36.6 | 89 | 49 | 27.6 |
| A: the sync is measured separately, and the transfer time is at least half of it (short) | 8.0; 37.6 | 1,015 | 285 | 25.9 |
| | 7.2; 79.3 | 2,672 | 453 | 28.7 |
| The same, fast period | 6.0; 12.8 | 81 | 13 | 15.3 |
| B: A with one guest batch, which bulk data fills up to the common size (short) | 6.2; 53.4 | 978 | 336 | 30.4 |
| | 6.7; 64.9 | 3,978 | 872 | 50.8 |
| | 5.5; 12.7 | 1,030 | 239 | 29.1 |

## Options in simulation

Simulated, one seed: `engine_test --gtest_filter='Servers/*'`, 12 shards of one server on a device of 200 MiB/s that runs one sync at a time.

| Variant | Utilization | Flush p50; p99, ms |
|---|---|---|
| Unchanged | 0.41 | 478; 705 |
| The sync is subtracted from the transfer time | 0.67 | 36; 52 |
| That, and a transfer time of half a sync (A) | 0.90 | 49; 71 |
| The same with a whole sync | 0.93 | 61; 103 |
| A with one guest batch, and no bulk batch beside it | 0.65 | 16; 26 |
| A without any overlap of guest and bulk batches | 0.61 | 14; 27 |
| B | 0.87 | 19; 36 |
| **B with urgent batches of up to 8 syncs, and bulk data on top of that** | 0.97 | 16; 41 |

## Wrong guesses

- **Measuring the sync is enough.** A and B passed in simulation and failed on the disk. There the write waits in the shared queue too, so the
  ratio of write to sync does not depend on a batch's size, and any rule near that ratio collapses. Bulk batches may collapse, since they
  should yield. Urgent ones need a factor far above the ratio.
- **Only batches with a separate sync should update the bandwidth.** Without a backlog the estimate then never rose. The others now count
  as lower bounds.
- **Waits for new segments.** None exceeded 1 ms.
- Not explained: the disk had 120-200 discards per second with two overlapping guest batches, and 10-16 at `1200ce2`. The guess is that
  writes that complete out of order split extents, whose tree blocks ext4 then frees.

## Costs

A guest's flush can wait for another guest's batch, and a switchover for a guest batch of 8 sync latencies. Single flushes on an idle device
still take one `RWF_DSYNC` write; their latency was not measured again.

## Second series

The same scenario with a warm-up of 8 s, on two idle 32-core virtual machines, in the order of the runs. The variants are in the history of the commit "Keep the experiments of the second series".

| Change | Reason |
|---|---|
| M: a guest append's service time allows for two urgent batches, not two bulk ones | The hosts took a guest batch for a queue, and shrank the windows of flushes. |
| C: the fixed cost is at most the latency of any write since the last probe | Probes wait behind the other servers. The trace had bulk batch sizes of 1 MiB at the median and 4 MiB at p90, for which flushes waited. |
| Y: after a batch with bulk data, a shard delays the next for as long again, while another shard writes bulk data. W: while two others do. | Like `1200ce2`, it keeps less bulk data in the device. |
| N: guest and bulk batches do not overlap | Fewer syncs |

| Variant | Device writes, MiB/s | Drain, s | Bystanders' flush p99, ms | Longest stall, ms | Pause p50; p99, ms |
|---|---|---|---|---|---|
| `1200ce2`, with stolen CPU time | 475 | 26.1 | 55 | 160 | 21.6; 45 |
| Unchanged, with stolen CPU time | 379 | 44.8 | 1,242 | 2,643 | 19.3; 144 |
| M, N, Y | 475 | 26.0 | 46 | 83 | 6.7; 27 |
| M, Y | 494 | 23.9 | 33 | 80 | 5.9; 21 |
| Second machine: **C, M** | 495 | 23.8 | 78 | 122 | 6.4; 23 |
| Neither | 573 | 18.4 | 115 | 176 | 5.9; 20 |
| C, M, W | 671 | 14.1 | 22 | 80 | 5.6; 11 |
| M | 667 | 14.4 | 22 | 80 | 5.6; 11 |
| **C, M** | 674 | 13.8 | 16 | 80 | 5.3; 10 |
| Neither | 676 | 13.8 | 17 | 80 | 5.4; 11 |
| C, M, W | 675 | 13.8 | 16 | 80 | 5.4; 11 |
| C | 669 | 14.3 | 17 | 80 | 5.3; 11 |
| **C, M** | 559 | 19.2 | 31 | 80 | 5.7; 21 |
| C, M, W | 462 | 27.6 | 40 | 80 | 6.5; 23 |

The first four runs had no violation. The others skipped the final audit of the disks.

- In the disk's fast periods, all variants run at the servers' caps and do not differ. The runs of C and of M alone fell into such a period, so **their separate gains are unknown**.
- In slow periods, C and M had a flush p99 of 31 and 78 ms, against 115 and 1,242 without them. That is two runs each, and the 78 is still above the 32 to 55 of most runs of `1200ce2`.
- The write amplification was 3.06 to 3.10 in every run, so the guess that defragmentation or headers lengthen the drain was wrong. The drain follows the disk's rate, which varies more between runs
  than between variants. **These runs neither confirm nor exclude that the drain is still longer than at `1200ce2`.**
- W is not kept. Its slow run had a good flush p99 and the longest drain, and in simulation its delayed shards start together, which raised the urgent p99 of 8 shards above the test's 2.4 ms, to 2.9.
