# Sharing a device between bulk data and urgent commits

A device's queue has no priorities, so small batches and an almost empty queue shorten the pause and lengthen the drain.
[The first tuning](flush-storm-pause.md) chose the pause, and lost a third of the bandwidth or more outside the storm scenario.
All runs were on an idle machine, with one run per value unless several are listed.

## The delay of bulk batches

The 64-disk storm has 3 servers with 4 shards on one uncapped disk, whose floor was 4.5 s that day.

| Variant | 64 disks: drain s; pause p50 / p99 ms | Flush storm: drain; pause p50 / p99; bystander flush p99 |
|---|---|---|
| Delay after every batch that queued | 8.9, 8.1; 5.5 / 27 | 1.28 x; 6.4 / 12.3; 6.9 ms |
| No delay | 6.6; 7.2 / 22 | 1.28 x; 7.3 / 13.7; 7.9 ms |
| Batches of 3 sync times | 4.9; 14 / 39 | |
| The same without a delay | 4.1; 22 / 60 | |
| **Delay only while another shard is transferring** | 5.4; 8.7 / 28 | see [the figures](flush-storm-figures.md#the-flush-storm) |

The unconditional delay took scheduling noise for queueing. With 400 hosts on one machine it kept the devices at 65% of their
bandwidth, and the drain at 1.82 times its floor. The chosen rule never leaves the device idle for longer than its poll interval. It gives
up about 1 ms of the bystanders' flush p99.

Two further attempts at that p99, on a quarter of the storm, gained nothing and were dropped:

- Holding back the other shard while an urgent commit is pending: 8.1 and 6.8 ms in two intervals, against 6.3 and 6.1.
- Batches of 0.5 ms: 6.6 ms against 6.7, and the drain rose from 1.22 to 1.29 times the floor.

A bystander's flush has about 100 KiB, which takes 1.2 ms at 80 MiB/s. Before the wave it does not pay that, because the emulated
device lets 2 ms of transfer pass at once after an idle time. On a saturated device it does, and waits for up to two batches of 0.8 ms.
Writing an urgent batch before its predecessor is durable would save an **estimated** 0.5 ms. It was not built, because recovery
relies on only the last batch being torn.

With [a shorter backlog](slow-replicas.md), that p99 is 2.9 ms before the full storm and about 8 ms during it. We **estimate** that the lost burst explains 2 ms, the two batches
2.4 ms, and other flushes the rest. Twice the earlier value leaves under 1 ms for waiting, or batches of about 20 KiB, whose header blocks would alone make the drain miss its goal.

In the 64-disk storm, the longest pauses (22 to 30 ms) are commits. Batches there had a median of 624 KiB and 2.9 ms, and the slowest took 24 ms inside the write and the sync. None waited for a
segment. The drain wrote 1.2 to 1.6 GiB/s. fio wrote 0.9 GiB/s to new files with syncs, and 1.4 GiB/s without syncs, mostly overwriting.

## Throughput and latency without a storm

Sequential writeback of 8 disks and 4 KiB write + flush, through NBD. Each change was removed alone, in three alternating runs.

| Change | Without | With |
|---|---|---|
| Batches of 6 ms when no commit was urgent for 200 ms, MiB/s | 437, 396, 435 | 569, 521, 487 |
| Released segment files are kept for 3 s, MiB/s | 468, 513, 518 | the same runs |
| `RWF_DSYNC` for small batches, ms | 0.67, 0.80, 0.73 | 0.62, 0.60, 0.64 |

Keeping files is within the noise. It stays because it ended the 1 GiB/s of discards and new allocations that `iostat` had shown.

[An earlier test](storage-engine.md#what-a-sync-costs) found no gain in `O_DSYNC`, but it used blocking calls. io_uring hands
`fdatasync` to a kernel worker: fio took 0.26 ms for a write and a sync, and 0.15 ms with the flag. Large batches keep the separate
sync, because its duration sizes them.

## Devices with slow writes

On one benchmark machine the storm's write rate fell by half for several seconds at a time. The guess was a slower disk, so the
simulated storm was given devices with other latencies. That found a cliff: the batch size took only the sync as a fixed cost. Once a
write alone took 1 ms, no size met the target of 1 ms, batches shrank to 64 KiB, and a device of 800 MiB/s wrote 36. Network volumes
have such latencies.

Simulated, 2 shards, one seed. Cells are the utilization and the p99 of urgent commits in ms. `fast` writes in 0.02 ms and syncs in
0.2; `slow` writes in 1 ms and syncs in 0.1. A `capped` device is the emulation that benchmarks use, in which the latency overlaps with the
transfer; in the others it follows the transfer.

| Rule | Fast, 80 MiB/s | Slow, 400 MiB/s | Slow, capped at 400 | Slow, capped at 80 |
|---|---|---|---|---|
| The sync is the only fixed cost | 0.86, 2.9 | 0.16, 3.3 | 0.18, 3.2 | 0.88, 3.2 |
| Compare with a low quantile of all tiny batches | 0.86, 4.1 | 0.58, 6.4 | 0.99, 9.7 | 0.97, 8.9 |
| Compare with an empty batch after every 16th | 0.85, 3.6 | 0.42, 5.6 | 0.99, 8.0 | 0.96, 7.5 |
| **The same after every 12th or 96th, without the sync or the bulk delay** | 0.86, 3.4 | 0.45, 4.5 | 0.99, 6.4 | 0.94, 6.0 |

Tiny urgent batches were the obvious free samples, but they do not wait for the other shard's transfer to end, as bulk batches do. They
therefore queue more, and batches grew on the fast device too. Taking the minimum latency as the fixed cost was not built: on a
saturated device it includes the other shards' batches, which would grow without bound. The price of the chosen rule is the last
column, where a device that was nearly full anyway doubles its urgent latency.

On the real disk, alternating with the code before it, the 64-disk drain went from 5.4, 5.4 and 5.0 s to 4.8, 4.2 and 4.4 s. Its longest pause was 14, 23
and 31 ms before, and 24, 42 and 19 ms after.

**It did not end the storm's slow periods.** `iostat` later showed the real disk at 0.6 to 1.1 ms per write during one, and the writes still fell to
290 MiB/s. Whether that disk had bandwidth to spare is unknown.

## The scrubber

In the full storm, the device writes fell from 440 to 405 MiB/s after 40 s. The guesses were the scattered VMs and uneven placement;
a run with only scattered data and equal directory sizes refuted both. It was one minute after the servers' start, when the scrubber
begins, and its class had 1/17 of the grants. It now has 1/65.
