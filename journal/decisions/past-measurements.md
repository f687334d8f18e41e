# Past measurements

These figures stood in the manual until the code that they measured was replaced, most of them by the delay windows, the device model
and the single commit. They are kept as baselines. [The performance page](../../docs/performance.md) has the current ones. Unless a section says
otherwise, the machine was virtual, with 32 AMD EPYC cores.

## 400 hosts on one machine

`handoff bench run scenarios/NAME` with real processes and TLS: 400 hosts, 12,000 stand-in guests and 8 storage servers of
60 MiB/s. Each file says what is scaled down. The guests measure the pause, which excludes the transfer of RAM.

| | `kiwara.toml`: one wave | `rolling-patch.toml`: 10 waves with reboots and returns |
|---|---|---|
| Migrations, each in one attempt | 2,560 | 24,000 |
| Violations, VMs left behind | 0, 0 | 0, 0 |
| Pause p50 / p99 / max | 5.3 / 11 / 17 ms in [one step](../../docs/concepts/handoff.md#phases) | 5.1 / 19 / 55 ms |
| Dirty data, drain time and its floor | 5.1 GiB, 51 s, 33 s | 4.8 GiB, 47 s, 31 s |
| Migrations per hour | 181,000 | 744,000 |
| Longest stall of a migrating guest | 83 ms | 81 ms |
| Bystander read p99, before and during | 1.4, 4.1 ms | 1.3, 4.5 ms |
| Bystander flush p99, before and during | 4.5, 17 ms | not measured, 15 ms |
| Hit ratio, before and after resume | 0.952, 0.957 | 0.910, 0.951 |
| Base blocks evicted; storage reads, during over before | 0; 0.8 | 0; 0.6 |
| Write amplification | 3.3 | 3.6 |
| Peak MiB of etcd / controller / a server / a host | 178 / 152 / 377 / 190 | 238 / 171 / 394 / 75 |
| CPU seconds of etcd / controller / servers / hosts | 35 / 57 / 555 / 703 | 65 / 112 / 704 / 998 |

The runs predate the delay-based flow control and the single commit. They meet the goals for the pause and the stall, and **miss** those for the drain time and bystanders. The wave's drain is 1.55 times
its floor, mostly because the other 9,440 VMs flush to the same 8 servers: in an earlier run, the devices wrote 1.37 times the floor's bytes. A run of `kiwara.toml`, on a
machine whose virtual CPUs waited 241 s for their physical host, had a pause p99 of 51 ms, a drain of 64 s and **stalls of up to 3.8 s**, whose cause is unknown.

Kiwara Cloud makes 900 migrations per hour today. The rates above show that coordination is not the limit, but their VMs
have at most 2 MiB dirty and a memory transfer of 1 s. **Extrapolated** from the simulated storm below, 2 GiB per VM allows over 60,000 per hour during a drain, before the time for RAM transfers and reboots.

## A wave of 40 hosts on separate machines

`scenarios/kiwara.toml` has 400 hosts and 12,000 VMs. The 24 storage servers each had a 4-core machine, and the 40 draining hosts
a 2-core one. The other 360 hosts shared 20 machines of 8 cores. Scaled down: 2 MiB dirty per VM instead of 2 GiB, devices capped
at 60 MiB/s, a memory transfer of 1 s, and 2 requests a second for each VM outside the wave.

Stand-in guests have no RAM to send in the pause, so they [commit in one step](../../docs/concepts/handoff.md#phases). A QEMU guest takes two, the first
of which overlaps its RAM transfer. On the same machines, commit f08c80a, which always took two steps, paused for
25 and 27 ms at p50, 60 and 59 ms at p99, and 91 and 118 ms at most. `--two-steps` was not measured here on today's code.

| Measure | Three runs of dd95311 with the change 80e88e3 | Goal |
|---|---|---|
| Pause of 2,560 migrations in one step, p50 | 15, 15, 15 ms | |
| The same, p99 | **36, 30, 31 ms** | 50 ms; the promise is 300 ms |
| The same, max | 163, 101, 501 ms | **Missed:** 100 ms, by one pause in each run. The longest was an abort. |
| Drain of 5.1 GiB | 17.0, 17.6, 16.5 s: 1.56, 1.61, 1.52 times the floor | **Missed:** 1.3 times |
| Aborted attempts; VMs left behind | 0, 0, 1; none | 1.05 attempts per VM; none |
| Migrating guests' share of the offered load | 100% in each | 80% |
| Their longest stall | 929, 81, 249 ms | **Missed** twice: 100 ms |
| Bystander p99 during the wave, over its value before | reads 1.4, 1.3, 1.3; flushes 1.4, 1.5, 1.6 | 2 |
| Base blocks evicted; storage reads; hit ratio | 0; 0.96 times; 99% of before, in each | 0; 1.2 times; 95% |
| Violations | 0 in 7.3 million reads. Only the third run was audited: 0 in 12,000 disks and 30,072 logs. | 0 |

The floor of 10.9 s assumes that the devices write only the initial dirty data, all at their cap. The rest of the drain is:

| Share of the floor | |
|---|---|
| 0.12 to 0.14 | Other bytes: the guests' new writes, mostly the bystanders', batch headers and reads |
| 0.01 to 0.02 | The first second |
| 0.12 to 0.14 | Until the 13th second, the devices run at 87 to 89% of their cap |
| 0.22 to 0.26 | Then a few servers finish alone. The busiest writes 7 to 11% more than the mean, and some disks sustain only 40 to 50 MiB/s. |
| 0.02 to 0.10 | The last migrations, with no server busy |

These runs predate the [pacing of slow replicas](../../docs/internals/protocol.md#connections-pacing-and-slow-servers). In the two with long stalls, hosts flooded two or three slow servers.
Two later runs of this size were not checked. On machines of which some lost up to half of their CPU time to other tenants, one in two steps had a p99 of about 100 ms **in each step**.
[The journal](slow-replicas.md#what-separate-machines-added) has what is known about them.

## A quarter of that wave, with slow disks

10 hosts drain 640 VMs to 6 storage servers, beside 1,000 bystanders on 36 hosts that share two 4-core machines. Commit `2d6f34b`:

| Measure | One step | Two steps | One step, 2 servers' disks limited to 30 MiB/s |
|---|---|---|---|
| Pause p50 / p99 / max, ms | 13 / 29 / 52 | 30 / **51** / **185** | 13 / 44 / 62 |
| Drain over the floor of the healthy pool | **1.50** | **1.41** | 2.87 |
| Longest stall, migrating / bystander, ms | 81 / 43 | 44 / 43 | 84 / 113 |
| Bystander read / flush p99, during over before | 1.5 / 1.4 | 1.5 / 1.4 | 1.5 / **5.2** |
| Violations | 0 | Unknown: the audit was interrupted | 0 |

Bold figures miss their goal. Every VM moved in one attempt, and the migrating guests completed at least 99% of their load.

## A whole patch night

`scenarios/rolling-patch.toml` ran in the same layout, but with 4 cores for hosts 0 to 39, and before the handoff in one step: 10 waves of 40 hosts drain and get their VMs back. Its `reboot` key
was removed, because it needs a local cluster. From the second wave on, each 8-core machine had 2 of the draining hosts.

| Commit 4d123a0 | |
|---|---|
| Migrations completed; aborted | 24,000; 0 |
| Duration; migrations per hour (Kiwara Cloud: 900) | 90 s; 960,000 |
| Pause p50, p99, max | 26, 62, 243 ms; 2 pauses exceeded 100 ms |
| Longest stall of a migrating guest | 62 ms |
| VMs left behind; VMs restarted | 0; 0 |
| Violations | 0 in 2.0 million reads and the audit of 12,000 disks |

This rate shows only that coordination is no limit: real RAM, gigabytes of dirty data and real reboots would dominate a night.

`handoff rollout`, which restarted the daemons of 399 hosts, was measured at commit 7dd1f62 or earlier. That predates the current
handoff, credit pacing and drain scheduler, and 18 draining hosts shared a machine. It took 212 s for 14,560 migrations and
11 aborted attempts, with pauses of 47, 208 and 567 ms at p50, p99 and max, and no violation.

## Write throughput

These figures are from commit 7dd1f62 or earlier, so they predate the current log writes, credit pacing and TLS record layer.

`scenarios/write-throughput.toml`, with one host and 8 sequential writers for each storage server, each daemon on its own
4-core machine. The figures are MiB/s of committed guest data over 14 s; storage writes three times as much. Every listed run passed
the audit.

| Storage servers | Devices capped at 40 MiB/s | Share of linear | Without a cap |
|---|---|---|---|
| 3 | 39, 39, 40 | | 58 |
| 6 | 76 | 97% | |
| 23 | 295 | 98% | |
| 24 | 304 | 97% | 1,480 |

The goal is 80%. Without a cap the tunnels are the limit: one TCP stream reached 40 to 224 MB/s, in 24 pairs at once. With 3
servers every write crosses the slowest of them, so that column does not measure scaling.

## The deployment guide

At commit 7dd1f62 or earlier, [the guide](../../docs/guides/deployment.md) was followed with the Debian package on 20 machines: a rollout of
10 hosts with `--wait-for restart`, then a restart of each of 6 storage servers. The checker found 0 violations in 39,300
requests, no VM restarted, and all replicas matched. The machines had no running systemd, and SSH was not used: the guide's
remote commands were run directly on each machine, with its `setpriv` lines instead of the units. No machine was rebooted.

## The simulated 5 TiB storm

The floor is the time to write three replicas, 132 s in each row. The pause is the source host's upper bound.

| Options | Dirty | Drain over floor | Pause p50 / p99 / max | Longest request | Cost of the run |
|---|---|---|---|---|---|
| `--hosts 400 --storage-shards 1` | 5 TiB | 1.11 | 8.3 / 11 / 14 ms | 5 ms | 86 min, 23 GiB |
| `--hosts 100` | 1.25 TiB | 1.07 | 8.0 / 12 / 13 ms | 6 ms | 17 min, 6 GiB |
| `--hosts 100 --unbounded-queues` | 1.25 TiB | 1.06 | 12 / 17 / 27 ms | 12 ms | 17 min, 6 GiB |

The first row drains 2,560 VMs in 146 s. Its busiest server writes 8% more than the mean, which is most of the excess over the floor.

The pause is two commits, each of which waits in the queue of a server's link.
It therefore depends on the link model: with `--unbounded-queues` and `--hosts 100 --draining-vms 32 --backlog 256MiB`, the p99 is 29 ms and misses the goal.

## Simulated cost by fleet size

`--hosts N`, with about 140 KiB dirty per draining VM. The larger run takes 36 CPU minutes and 38 GiB.

| | 400 hosts | 2,000 hosts | Growth |
|---|---|---|---|
| VMs / servers / migrations | 12,000 / 40 / 2,560 | 60,000 / 200 / 12,800 | 5 |
| Drain time; pause p99 | 0.26 s; 2.3 ms | 0.44 s; 2.2 ms | 1.7; 1.0 |
| etcd: records | 8.1 MiB | 41 MiB | 5.1 |
| etcd: transactions and bytes of the drain | 258, 1.7 MiB | 439, 8.5 MiB | 1.7, 5.1 |
| Controller: connections | 938 | 4,618 | 4.9 |
| Heap of the controller / a server / a host | 64 / 47 / 3.7 MiB | 319 / 71 / 5.2 MiB | 5.0 / 1.5 / 1.4 |
| Storage: connections of all servers | 155,000 | 1,373,000 | 8.8 |
| Storage: heartbeats per second of all servers | 54,000 | 338,000 | 6.2 |

All nodes share one core's caches, which inflates CPU times. A build with `-DCMAKE_CXX_FLAGS=-fsanitize-coverage=trace-pc` (on a configured
build directory) counts executed basic blocks instead, except in shared libraries. With `--backlog 0`:

| Millions of basic blocks | 400 hosts | 2,000 hosts | Growth |
|---|---|---|---|
| Controller: create all VMs | 469 | 2,523 | 5.4 |
| Controller: 2 s of reports | 2.4 | 11.8 | 4.9 |
| Controller: cluster status | 0.13 | 0.67 | 5.0 |
| Controller: replica scan | 33 | 166 | 5.0 |
| Controller: dry run | 1.5 | 8.8 | 5.9 |
| Controller: drain | 20 | 90 with 1,600 hosts | 4.5 for 4 times the hosts |
| A server; a host: 2 s outside the drain | 6.3; 0.60 | 6.2; 0.56 | 1.0; 0.9 |

## The elided backlog of the simulator

With `--hosts 40 --draining-vms 16 --backlog 128MiB` and seeds 1 to 3, the elided drain is
1% shorter on average, and its pauses are longer:

| Backlog | Drain over floor | Pause p50 | Pause max |
|---|---|---|---|
| Real | 1.13, 1.11, 1.12 | 8.0, 8.3, 7.5 ms | 13, 14, 14 ms |
| Elided | 1.09, 1.15, 1.09 | 8.1, 8.9, 8.7 ms | 13, 17, 20 ms |

## Other workloads of the data path

This section and the following ones were measured before the current flow control and device model, and have not been repeated.
Cells are the median and range of 3 runs with disks of 256 MiB.

| Workload | TLS | No TLS | Ceph | Device | Goal |
|---|---|---|---|---|---|
| Scattered writeback, 8 disks, kIOPS | 75 (67-80) | 76 (75-82) | 12 (8-13) | 256 (207-262) | 10x: **missed**, 6.3x |
| The same, 1 disk | 34 (30-35) | 39 (36-39) | 4.4 (3.2-5.1) | | |
| First write to a clone + flush, ms | 0.69 (0.63-0.70) | 0.72 (0.67-2.3) | 35 (27-36) | | As any write: 1.3x |
| Storage CPU, scattered, s/GiB | 30 (28-32) | 28 (27-29) | 315 (306-365) | | 1/5: met |
| Write amplification per replica, scattered | 1.31 | 1.30 | 1.52 | | |
| Image import, MiB/s | 410 (382-463) | 338 (313-421) | 238 (229-259) | | |

| Cache hits, kIOPS | handoff with TLS | nbdkit memory | Goal: 2x |
|---|---|---|---|
| 1 disk | 97 (93-117) | 60 (56-61) | **missed**, 1.6x |
| 1 disk, 4 connections | 209 (204-274) | 225 (191-239) | **missed** |
| 64 disks | 1,977 (1,791-2,060) | 414 (380-414) | met, 4.8x |

One VM uses one host shard, so one core limits it; over one connection, fio is the limit before that.

## Moving 64 disks

Each disk has 32 MiB of sequential dirty data. Our guests keep doing verified I/O; Ceph's clients are idle. Each value is the median of 3 alternating
runs of `--rows storm`. Against Ceph's default cache at 4 at once, the pause is 10.6 times shorter, which meets the goal of 10x by less than the
spread of the runs. Against a Ceph client that flushes before the stop, it is only 1.5 to 1.8 times shorter. The goal of 2x less drain time is **missed**: the drains are
about equal, because the one disk limits both systems.

| System | Pause p99, ms | Drain, s |
|---|---|---|
| handoff with TLS | 20 (18 to 24) | 4.7 (4.5 to 4.8) |
| Ceph, default cache; 1, 4, 16 at once | 96, 210, 788 | 8.6, 5.0, 4.0 |
| Ceph, all data dirty at the stop; 1, 4, 16 at once | 105, 290, 1,581 | 6.4, 4.3, 3.7 |
| Ceph, flushed before the stop; 1, 4, 16 at once | 30, 35, 826 | 6.2, 4.4, 3.8 |

## Other figures of the data path

These are single runs. Those marked * are from a loaded machine.

| Measure | Result | Rows or program |
|---|---|---|
| Host memory beyond 64 GiB of cached data | 1.7% | `cache-memory --disk-mib 1024` |
| Index memory of one shard with 1 TiB of 4 KiB extents* | 239 MiB | `index_benchmark 1024` |
| Storage server with 4 shards and 2 GiB | 308 MiB after saturating load, 90 MiB after a restart | `recovery` |
| Restart after SIGKILL; rebuild | 0.3 s; 603 MiB/s | `recovery` |
| Pool 80% full, scattered writes | 17 kIOPS, amplification 4.7; another disk's flush p99 7.7 ms | `scattered loaded-flush --live-fraction 0.8 --seconds 4` |
| TLS handshake, CPU time of both sides | 1.9 ms; 0.9 ms when resumed | `stream_benchmark` |
| Listings at 12,000 VMs, without TLS* | `vm list` 0.38 s (0.53 s as JSON), `disk list` 0.25 s; hosts, servers and status under 0.1 s | `listing` |

## Cost of the controller

Real processes on one shared 32-core machine with a load average of 22 to 34, without TLS: one etcd member, 3 storage
servers, and a Python client with 256 calls in flight. Each VM has one disk. The left column has the range of three runs,
with idle stand-in guests; the right column is one run.

| | 12,000 running VMs on 100 hosts | 60,000 stopped VMs |
|---|---|---|
| Create the disks | 3.1-4.5 s | 17 s |
| Create the VMs | 7.7-12.5 s | 15 s |
| List the VMs | 0.07-0.10 s | 0.35 s |
| Cluster status | 0.02-0.03 s | 0.05 s |
| Controller CPU for a drain of 1,200 VMs | 0.9-1.1 s | |
| Load the records after a restart | 0.5 s | 2.3 s |
| Controller memory | 86 MiB at most | 158 MiB |
| etcd database | 16 MiB | 40 MiB |

## The cache alone

`build/test-bin/cache_benchmark`, three runs on one core of a loaded AMD EPYC virtual machine, without NBD:

| Random 4 KiB operation | 1 MiB working set | 1 GiB working set |
|---|---|---|
| `memcpy` alone | 0.07-0.09 µs | 0.8-1.1 µs |
| Overlay hit | 0.22-0.27 µs | 1.8-2.3 µs |
| Base image hit | 0.26-0.42 µs | 1.7-2.3 µs |
| Write | 0.16-0.27 µs | 1.4-1.6 µs |

With 1 GiB cached, metadata is 1.8% of the data for a base image, 2.2% for an overlay, and 2.4% for an overlay
with a hole after each block.

## The storage engine alone

`build/test-bin/engine_benchmark 4 3`: one shard, 16 logs, 4 GiB, uniformly random offsets, alternated with fio three times. The
machine was a 32-core VM with a virtio disk and ext4 without a journal, shared with other work at a load average of 34-49.

| Workload | Engine | fio, `O_DIRECT` |
|---|---|---|
| 1 MiB writes with sync, MiB/s | 466, 302, 459 | 525, 305, 448 |
| 4 KiB write with sync, depth 1, per second | 1,695, 383, 1,918 | 1,794, 678, 725 (8 KiB) |
| Scattered 4 KiB extents per second | 104k, 31k, 34k | |
| The same with the pool 80% live, last of three 3 s intervals | 7.9k, 9.5k, 7.1k; write amplification 3.0-3.2 | |
| 1 MiB reads, depth 8, MiB/s | 1,218, 1,051, 1,489 | 1,299, 1,408, 1,270 |
| 4 KiB reads, depth 32, per second | 23k, 23k, 29k | 83k, 88k, 69k |
| Switchover commit during sequential writes, p50 / p99 ms | 3.0 / 11, 6.0 / 18, 2.9 / 10 | |
| First start; restart, ms | 29, 109, 27; 300, 251, 427 | |
| Peak resident memory, MiB | 284, 204, 205 | |

Write amplification counts the data log only.

## RPC alone

`build/test-bin/rpc_benchmark`: one client shard, one server shard and one loopback TCP connection
without TLS. The server checksums every payload and the client verifies the result. The ranges cover
three 1 s runs on a shared 32-core virtual machine with a load average of 14.

| Payload | Calls in flight | Calls per second | Median latency |
|---|---|---|---|
| None | 1 | 6,900 to 8,900 | 88 to 109 µs |
| None | 128 | 290,000 to 442,000 | 279 to 418 µs |
| 4 KiB | 1 | 9,200 to 18,200 | 27 to 102 µs |
| 4 KiB | 128 | 235,000 to 399,000 | 295 to 475 µs |
| 1 MiB | 8 | 1,900 to 2,400 | 3.2 to 3.8 ms |

## Cost of the stand-in guests

Measured with `build/test-bin/guest_benchmark VM_COUNT SECONDS SPEC`: 2 threads, disks in memory, recording on. The machine
was a 32-core AMD EPYC VM with a load average of 20 to 35.

| Load | Result |
|---|---|
| 30 default guests | 2.1 MiB of private memory; 0.09 cores, or 0.03 with a 50 ms tick |
| 64 guests, 4 KiB, saturated | 131,000 to 200,000 requests/s at 9 to 11 µs of CPU time and 30 bytes of history each |
| 64 guests, 1 MiB, saturated | 2.3 GiB/s |
| Loading and checking 9.9 million requests | 1.3 s |

## The largest random simulation

`fault_simulation --seed 1200000 --seed-count 4200 --jobs 26`, on commit `019582e`:

| Migration attempts | Completed | Faults | Guest requests | Oracle violations | Seeds without progress |
|---|---|---|---|---|---|
| 1,111,885 | 1,027,645 | 99,258 | 30,223,323 | 0 | 0 |

## Failover

The failover times are from commit `f6e071a`, at a load average of 70 to 190:

| Milliseconds, six runs each | No fault | SIGKILL | SIGSTOP |
|---|---|---|---|
| From the owner's failure to a flushed write after `--takeover` (goal 5,000) | | 2,732 to 3,226 | 2,882 to 3,468 |
| Longest request when one storage server fails (goal 100) | 46 to 97 | 26 to 128; two runs above 100 | 13 to 28 |

## The Debian demo

One run with 4 guests, QEMU 10.0.2, software emulation and a release build, on 32 cores that were shared with tests. The drain
took 5.6 s.

| Guest | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Longest ping gap, ms | 59 | 71 | 68 | 62 |
| Reported pause, ms | 43 | 51 | 54 | 47 |
| Longest gap before the drain, ms | 15 | 14 | 13 | 13 |
