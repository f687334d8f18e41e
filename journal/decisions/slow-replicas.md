# Writeback and a slow replica

## Problem

On separate machines, one to three servers [collapsed](multi-machine-drain.md#flooded-servers) in 5 of 7 drains, and guests stalled for up to 929 ms.
Hosts stop waiting for a shard that has accepted no append for 250 ms or withheld credit for 2 s, but they still sent it every record.

The simulator reproduces this. Guest appends spent seconds in the slow server's write queue, and none in its admission. The first record
of a handoff's destination is urgent, and so are the records that are queued before it, so a drain turned the whole flood into urgent traffic.

## Options

**Simulated**, one seed: `scale_simulation --hosts 100 --draining-hosts 40 --draining-vms 24 --servers 12 --device-bandwidth 60MiB --backlog 2MiB`,
with `--slow-servers` and `--slow-bandwidth` in MiB/s. Cells are the longest request of a bystander in ms, and the drain over the healthy pool's floor.

| Variant | None slow | 2 at 40 | 3 at 25 | 1 at 10 | 2 at 10 |
|---|---|---|---|---|---|
| Before | 6; 1.14 | 2,220; 1.70 | 5,940; 2.72 | 37; 1.15 | 29,350; 6.22 |
| A: a shard whose durable counter advances is not stalled | 6; 1.14 | 121; 1.78 | 5,140; 2.69 | 17; 1.28 | 30,250; 6.17 |
| B: a replica gets a bulk record only for credit | 7; 1.14 | 18; 1.77 | 81; 1.92 | 16; 1.21 | 101; 2.55 |
| A and B | 6; 1.14 | 18; 1.81 | 23; 2.61 | 16; 1.47 | 103; 2.54 |
| A, B, and no urgent backlog while another quorum is responsive | 6; 1.14 | 18; 1.81 | 21; 2.62 | 16; 1.47 | 103; 2.50 |
| C: B, with one grant for several small records, and no forwarding without credit | 5; 1.14 | 15; 1.78 | 49; 1.90 | 41; 1.24 | 228; 2.56 |
| **C with a minimum backlog limit of 1 MiB instead of 3** | 5; 1.15 | 9; 1.78 | 15; 2.64 | 11; 1.38 | 36; 2.54 |
| C with 512 KiB | 5; 1.15 | 8; 1.83 | 14; 2.82 | 17; 1.47 | 37; 2.76 |

A was the planned fix, and it failed: the rule of 2 s fires as well, because a host's migrations accumulate on the slow shard. B removes the flood whichever
rule fires, and also paces the resends after an outage. What a handoff can still raise is the backlog that credits allow, and 3 MiB last 600 ms on a shard of 5 MiB/s. That
minimum was chosen [for slow syncs](credit-pacing.md), which the limit of 3 batches has covered since. A shorter queue looks stalled less often, so hosts
wait for the slow server more, and two of the drains are longer.

On real processes, a quarter of the flush storm with C gave these figures, in one run each. The first run was also the first after a build.

| Variant | Drain over floor | Pause p99, ms | Bystander flush p99, ms |
|---|---|---|---|
| 3 MiB | 1.24 | 12.3 | 13.6 |
| **1 MiB** | 1.25 | 8.0 | 8.7 |
| 256 KiB | 1.22 | 7.3 | 9.7 |
| 3 MiB, and a destination's first records in the data logs are bulk traffic | 1.20 | 8.3 | 11.8 |

The last variant was dropped: a second handoff would have to wait for those records in its pause.

## What separate machines added

Two runs of `kiwara.toml` on 87 machines followed, at `0016fc4`. Their result files and histories were lost with the machines, so **neither was checked**. The
servers' counters and a part of each summary remain. Two servers and a draining host lost 22 to 51% of their CPU time to other tenants, and the slowest server wrote about 30 MiB/s.

| Run | Drain over floor | p50 / p99 of the phases, ms | Slowest server's switchover appends, worst mean of a second |
|---|---|---|---|
| Two steps | 1.85 | Acquire 16 / 100; commit 13 / 96 | 984 ms |
| One step, `--max-replica-wait 500ms` | 1.41 | Commit 15 / 38 | 44 ms |

In the first run, that server was still flooded for 7 s: it received about 30 MiB/s with few grants and few writeback appends. We infer that commits often took over 15 ms, which made a lagging replica's
whole backlog urgent. The fifth variant above addresses that, and had been dropped because simulated commits take 4 ms. A test with commits of 40 ms gives a bystander
363 ms without the rule, and under 20 ms with it. Whether the flood or the slow host caused that run's p99 is unknown.

With the rule (`2d6f34b`), a quarter of the wave ran on 21 machines, with 2 of the 6 servers' disks limited to 30 MiB/s. One audited run each:

| | Pause p99, ms | Longest stall, migrating / bystander, ms | Bystander flush p99, ms | Drain, s |
|---|---|---|---|---|
| `9017126` | 73 | 2,547 / 2,925 | 247 | 30.5 |
| `2d6f34b` | 44 | 84 / 113 | 73 | 31.1 |

## Effect on a healthy pool

The full flush storm ran alternately on an idle machine. The second run of `0016fc4` lost 1,137 s of CPU time to other tenants. Without it, the change is within the noise,
so the gain in the quarter storm above was not confirmed.

| | Pause p99 / max, ms | Drain over floor | Bystander flush p99, ms |
|---|---|---|---|
| `9017126` | 12 / 19, 12 / 39, 12 / 42 | 1.31, 1.33, 1.31 | 13, 14, 14 |
| `0016fc4` | 11 / 22, 23 / 38, 12 / 29 | 1.31, 1.63, 1.30 | 12, 26, 14 |

| Through NBD, 8 disks, alternating | Sequential writeback, MiB/s | Scattered, kIOPS |
|---|---|---|
| `9017126` | 848, 783, 787 | 79, 89, 82 |
| `0afbb23` | 859, 767, 861 | 85, 78, 84 |

## What remains

A handoff raises its log's share of the granted backlog. When one host receives all grants, that is the whole 1 MiB, which explained the
[seeds of `SlowReplicaTest`](promise-check.md#the-fifth-check) with 227 ms on a device of 4 MiB/s. Other urgent writes now
[share the device with raised records](../bugs/storage/raised-backlog-stalls-bystanders.md).

## How long to wait

With B, a shorter wait is safe. Simulated with 24 servers and 64 VMs per host, which write 18 GiB. Cells are the drain over the floor, and the MiB read from devices.

| `--max-replica-wait`; time for which the shard is then ignored | None slow | 3 at 45 | 2 at 20 |
|---|---|---|---|
| **2 s; 5 s** | 1.14; 8 | 1.52; 55 | 1.83; 105 |
| 500 ms; 5 s | 1.13; 112 | 1.17; 172 | 1.20; 126 |
| 500 ms; 500 ms | 1.14; 78 | 1.19; 149 | 1.23; 105 |
| 200 ms; 1 s | 1.14; 584 | 1.17; 512 | 1.21; 462 |
| 60 ms; 100 ms | 1.13; 572 | 1.17; 511 | 1.20; 498 |

The shorter drains do not do less work: they end while the slow servers still copy from their peers, and until then those records have two replicas. A healthy pool
gains nothing and starts to lag too. The default therefore stays at 2 s, and the wait is an option. On fast devices a grant takes milliseconds, so neither value is likely to be reached.
