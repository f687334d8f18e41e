# Sharing a server's bandwidth and last space between disks

`benchmarks/measure_disk_sharing.py` ran fio on two disks of three servers, whose devices were emulated at 100 MiB/s over a disk that other programs used. The load average was 15 to 60, and
8 KiB commits alone ran at 480 to 1,800 a second. [The performance page](../earlier-figures.md#limits-and-sharing) has the final series.

## Readers were the larger problem

The complaint was about a writer that flushes, beside which commits fell to 200-225 a second. The first measurement found 8-9 beside a *reader* with 32 requests of 1 MiB, on either host. Reads had no
window, so all of them sat in the device's queue, ahead of every flush and every switchover.

| Option | |
|---|---|
| A window on the host | It sees neither the other hosts nor which part of the latency is the device's. Not built. |
| One window for each shard, with fair queueing | A device that is slow because of writes would shrink it for all small readers together. Not built. |
| One window for each log, in the engine | A log with one request in flight never waits. Backlogged logs converge to equal rates. |

It is the window of writeback, with half of the budget. A large read is split to the window's transfer size, because one request of 1 MiB occupies such a device for 10 ms. A device's only user has no window.

By itself: commits beside the reader went from 11 to 216 a second, 8 KiB reads from 11 to 233, and a reader with 4 requests of 64 KiB from 2 to 43 MiB/s. The deep reader went from 300-307 to 274-290 MiB/s.

The cost: on a shared device that is slow for other reasons, a log that keeps reading has only about 128 KiB in flight on each shard. Four readers of 1 MiB on the unthrottled disk got 1,450-2,000 MiB/s,
against 1,110-1,990 before, and four of 4 KiB got 51,000-58,000 IOPS, against 48,000-64,000. The machine's noise would hide a loss of 15%.

## Flushes

The first guess was the order of the shard's queue, and the second the size of the records. Neither helped on real processes:

| Commits a second beside the writer, three alternating runs | Other host |
|---|---|
| Before | 240, 323, 472 |
| Equal bytes for each log in the queue, and flush records of the device's batch size | 175, 362, 375 |
| Also at most 2 sync latencies of one log in a batch | 712, 770, 797 |

An urgent batch may last 8 sync latencies, [so that many guests' flushes keep up](saturated-device.md). One writer filled that alone, and its neighbor waited for the whole batch, also from another shard.
The new bound is for each log, so a batch of many guests keeps its size. The writer went from 85-88 to 82-87 MiB/s.

All three parts are needed. In the simulation, with both logs on one shard and 50 MiB/s, commits run at about 370 a second: 84 without the fair queue, 210 without the smaller records, and 236 without the bound.

Treating a disk that flushes continuously as writeback would give about the same (777 beside a writer that never flushes). Its flushes would then also wait behind every drain, so it was not built.

## Space

One disk could fill the pool, which paused every VM.

| Option | |
|---|---|
| The controller compares sizes, and tells hosts to stop | A writer fills the last 4% of a server faster than a scan runs, and the controller would be on the I/O path. Not built. |
| A decaying growth rate for each log | A refused log stops growing, so its rate decays and it resumes. A disk that was filled an hour ago and now overwrites would count too. Not built. |
| Growth since the shortage began, against half of what is left | No rate and no timer. The fastest log arrives first and stays refused. Overwrites are no growth. |

A single writer takes a third of the margin between 4 and 2 reserves, and n simultaneous ones n / (n + 2) of it. The refusal is advice in each response, like `is_full`: records in flight still commit, and the
replication protocol is unchanged.

Free space alone would have refused disks on a pool that is full of garbage, so the garbage that collection can take counts as space. The first version then never saw a shortage in a test whose segments
were a quarter padding. Garbage now counts only while collection makes progress.

The refusal is for a whole log, so the writer's own overwrites stop too. Telling them apart needs the index on the host, or a server that rejects records, which a log cannot skip.
