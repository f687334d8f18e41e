# Earlier figures of the flush storm

The sections after the second are the storm benchmarks before the windows, the device model and the single commit. [The manual](../earlier-figures.md#the-flush-storm) has the current ones.

## The drain's regression

The variant `quarter` ran once for each row, on 12 cores of a busy machine. Its floor is 17.4 s.

| Build | RAM | Drain, s | Pause p50 / p99, ms | Write amplification | Device writes, of 480 MiB/s |
|---|---|---|---|---|---|
| `0cdee95` | 1 MiB | 30.6 | 13.2 / 43.6 | 4.24 | 340-400 |
| `0cdee95` | None | 30.4 | 7.4 / 20.5 | 4.30 | 300-410 |
| Defragmentation yields to delayed writes | None | 32.0 | 10.8 / 53.5 | 3.21 | 270-350 |
| Batches sized from the median fixed cost, in a development build | None | 21.2 | 7.2 / 21.5 | 3.87 | 430-445 |
| Both, and the windows filter jitter | None | 24.4 | 12.8 / 48.5 | 3.85 | |
| Simulated, before these changes | None | 20.8 | 1.8 / 3.4 | | |

The first guess was the defragmenter, which rewrote the scattered half of the data during the drain. It explained the write amplification, and not the time.
The simulator did not show the regression, probably because its syncs have no tail.

## On an idle machine

`de2e104` ran without RAM on 32 cores that ran nothing else. The virtual CPUs waited 40 s for their host over the three quarter storms, and 8 s in the full one.

| Variant | Seed | Drain / floor, s | Pause p50 / p99 / max, ms | `storage_sync` p99 / max, ms | Bystander read / flush p99, during over before | Write amplification |
|---|---|---|---|---|---|---|
| `quarter` | 532982229 | 19.8 / 17.4 | 4.28 / 10.4 / 12.2 | 6.65 / 8.23 | 3.53 / 4.21 | 3.92 |
| `quarter` | 3998687951 | 20.1 / 17.4 | 3.05 / 5.96 / 7.66 | 3.90 / 5.33 | 2.52 / 2.39 | 3.94 |
| `quarter` | 505438878 | 20.0 / 17.4 | 3.08 / 5.51 / 7.37 | 3.83 / 4.49 | 2.43 / 2.46 | 3.85 |
| `storm` | 170608290 | 89.5 / 70.1 | 3.50 / 16.3 / 42.3 | 13.7 / 40.0 | 1.45 / 7.18 | 3.35 |

Against the next section, the quarter storm's median pause is about half, and its drain 0.6 s longer. Its bystanders' ratios, its longest stall and its write amplification are worse.
In the full storm, the devices wrote 452 to 460 of 480 MiB/s from second 5 to 35, and 303 to 420 for the rest of the drain. That decline and the tail of the sync were not profiled.

## The flush storm

This section and the following ones were measured with stand-ins that sent no RAM, before the current flow control, device scheduling
and commit. No run had a violation.

```sh
benchmarks/storm/run.py storm > storm.jsonl   # 4 to 5 minutes; --help lists the variants
benchmarks/storm/plot.py storm.jsonl
```

In `scenarios/flush-storm.toml`, 40 of 80 hosts drain 2,560 VMs with 10.1 GiB dirty, half sequential and half scattered 4 KiB
blocks, beside 320 bystanders. Drain, admission and storage scheduling have their defaults.

Scaled down: a VM has 4 MiB dirty instead of 2 GiB, and storage is 6 servers capped at 80 MiB/s, which makes a floor of
65 s. Hosts have one shard and keep dirty data for an hour. The network is loopback, and memory pre-copy is a delay of 1 s.

Each run has a random seed, on a virtual machine that ran nothing else. The quarter storm has 16 VMs per host and 2.5 GiB dirty:
it is the variant `quarter`.

| Measure | Goal | Full storm, 3 runs | Quarter storm, 3 runs |
|---|---|---|---|
| Time for which the virtual CPUs waited for their host, s | | 8, 1,057, 804 | 4, 7, 48 |
| Guest pause p50, ms | | 9.5, 15, 9.0 | 7.2, 7.7, 7.4 |
| Guest pause p99, ms | 25 | 21, **59**, **46** | 12, 12, 11 |
| Guest pause max, ms | 100 | **103**, **114**, 90 | 14, 18, 12 |
| Drain time, s | | 86, 104, 94 | 19.0, 19.4, 19.5 |
| Drain time over the floor | 1.3 | **1.33**, **1.60**, **1.44** | 1.17, 1.20, 1.20 |
| Longest stall of a migrating guest, ms | 100 | 80, **124**, **117** | 11, 19, 26 |
| Read p99 of a guest after its resume, ms | | 1.7, 6.4, 4.6 | 1.1, 1.2, 1.1 |
| Base image data read again, MiB | | 34, 31, 28 | 58, 58, 59 |
| Write amplification | | 3.1, 3.1, 3.1 | 3.2, 3.2, 3.2 |
| Bystander read p99 during the wave, ms | | 2.0, 7.2, 7.5 | 2.0, 2.0, 1.9 |
| The same, during over before | 2 | 1.0, **4.0**, 0.7 | 1.8, 1.9, 1.8 |
| Bystander flush p99 during the wave, ms | | 14, 44, 39 | 7.3, 7.7, 7.1 |
| The same, during over before | 2 | **2.2**, **10**, **2.2** | **2.1**, **2.3**, 1.7 |

**Bold figures miss their goal.** Other tenants took much of the CPU time of the second and third full runs. In the third, that also raised
the latencies before the wave, so its ratios are too low.
Every run left no VM behind, needed one attempt per VM, completed all offered load, evicted no base block, and kept the hit
ratio. Storage reads fell to about 0.07 times, or 0.36 times in the quarter storm. The caches were still filling before the wave, at a hit
ratio of 97% (90% in the quarter storm), which favors the comparisons of reads.

At the median, the release takes 0.02 ms. The rest is two durable commits on a saturated device.
[The journal](device-scheduling.md) explains the bystanders' flushes.

The plots and the sections below were measured on version 0.1, in one step. The plots show three full runs, and the first of them over time.

![Pause by percentile](plots/storm-pause.svg)
![Dirty data and storage load](plots/storm-wave.svg)

The sections below have one run each, beside two single-threaded simulations.

## Faults, slow storage and slower links

The first two rows are the full storm. `slow-storage` caps the servers at 8 MiB/s and drains 80 VMs. Its migrations waited up to 0.3 s for
admission, and none was refused. In all three, the guests completed their whole load.

| Variant | Pause p50 / p99 / max, ms | Goal for p99 | Drain over the floor | Longest stall, migrating / bystander, ms | Bystander read / flush p99, during over before |
|---|---|---|---|---|---|
| `storage-faults`: one server frozen for 10 s, later another killed | 5.1 / 11 / 26 | 100 | 1.40 | 80 / 72 | 1.1 / 3.4 |
| `delayed-links`: an emulated round trip of 2 ms | 8.0 / 12 / 15 | 50 | 1.20 | 80 / 36 | 0.5 / 2.2 |
| `slow-storage` | 20 / 70 / 70 | | 1.31 | 81 / 62 | 2.0 / 1.5 |

Each VM needed one attempt, no base block was evicted, the hit ratio rose, storage reads fell, and write amplification was 3.1 to 3.2.

## Clones and a boot storm

In `scenarios/base-image.toml`, 600 of 3,000 clones boot while 10 of 100 hosts drain, in 3.3 s. The 240 pauses were 3.1 / 8.6 / 8.9 ms
(p50 / p99 / max), each VM needed one attempt, and the longest stall was 17 ms. No base block was evicted, and the hit ratio went from 87%
to 91%. Storage reads, which include the boots, rose **3.0 times**, and the bystanders' read p99 **3.5 times**, to 3.9 ms.

## What the design avoids

These policies each removed a [guard](../../docs/internals/simulation.md). They served only this table and were deleted; **807366d is the last commit that has them**.
The storm is a quarter of the above: 16 VMs
per host, with a floor of 16.2 s. These runs are of development builds before version 0.1.

| Variant | Pause p50 / p99 / max, ms | Drain, s | Longest stall, migrating / bystander, ms | Bystander read / flush p99, ms | Hit ratio after resume |
|---|---|---|---|---|---|
| `flush-in-pause` (guard `convergence`) | 8,706 / 9,737 / 9,778 | 19.8 | 890 / 9,386 | 4,094 / 9,127 | 91% |
| `drop-cache` on acquire (guard `cache_retention`) | 6.6 / 12 / 15 | 20.7 | 26 / 25 | 4.7 / 11 | 46% |
| `no-cache`: write-through, nothing retained (guard `host_cache`) | 6.3 / 19 / 26 | 1.9 | 18 / 15 | 11 / 2.8 | 0% |

`drop-cache` evicted 543 MiB of base blocks and raised storage reads 3.4 times. `no-cache` has nothing to drain, but its read p99 was
6.7 ms before the wave instead of 1.4, at nine times the storage reads.

## Dirty data and disk size

The pause grows with neither. `dirty-sweep` has 3 VMs per column, and `size-sweep` 16.

| Dirty data per VM | 0 | 16 MiB | 256 MiB | 2 GiB |
|---|---|---|---|---|
| Pause median / max, ms | 2.2 / 2.5 | 1.6 / 1.9 | 2.1 / 4.4 | 2.6 / 3.7 |

| Disk size | 1 GiB | 64 GiB | 1 TiB | 16 TiB |
|---|---|---|---|---|
| Pause median / max, ms | 2.0 / 3.5 | 2.3 / 11 | 2.3 / 3.0 | 2.4 / 3.9 |

The longest stall of a migrating guest was 19 ms in `dirty-sweep`. It was 72 ms in `size-sweep`, whose flush p99 was 450 ms before the first move.
