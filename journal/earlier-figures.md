# Figures of development builds

These figures were on the performance page until release 0.3.0, and **none was measured on that release**. [The page](../docs/performance.md) has those that were.
"The current code" below means the code of the section's last change, which [the table at the end](#commits) names.

Unless a section says otherwise, figures come from real processes with mutual TLS, on AMD EPYC virtual machines with 32 cores and one disk, whose physical
hosts had other tenants. Linux guests ran under QEMU 10 without KVM. [Benchmark results](../docs/reference/benchmark-results.md) defines each measure.
The promise is a p99 pause of 300 ms. A *goal* is a stricter target of the project, and **a bold figure misses its goal**. A *bystander* is a VM that does not migrate.
Nodes declare the [platform](../docs/concepts/platforms.md) `physical`.

| Subject | Sections |
|---|---|
| Whole VMs | [Debian guests against Ceph RBD](#debian-guests-compared-with-ceph-rbd), [RAM against plain QEMU](#ram-compared-with-plain-qemu), [compressible RAM](#compressible-ram-on-a-slow-link), [virsh migrate](#virsh-migrate-compared-with-a-shared-file), [busy guests](#busy-guests), [Linux guests beside a flush storm](#linux-guests-beside-a-flush-storm) |
| Waves | [The flush storm](#the-flush-storm), [separate machines](#a-wave-on-separate-machines), [scheduling](#drain-scheduling), [random fleets](#random-fleets) |
| Storage | [Large servers](#large-servers), [an aged pool](#an-aged-pool), [repair](#repair), [the data path](#the-data-path-compared-with-ceph-rbd), [disk operations](#disk-operations), [daemon restarts](#daemon-restarts), [the cache region](#the-cache-region), [virtual hosts](#virtual-hosts) |
| Fleets | [The controller](#the-controller), [cost by fleet size](#cost-by-fleet-size) |

## Debian guests, compared with Ceph RBD

```sh
sudo benchmarks/compare_drain.py --baseline-seconds 1   # about 7 minutes; --help lists the options
```

Each system drains four Debian guests with 1 GiB of RAM, of which 737 MiB are filled. On Ceph and on the uncached file, QEMU migrates by itself with TLS, four
multifd channels and a downtime limit of 10 ms. The systems took turns for three drains each, on an idle machine whose free memory had just been touched.
Gaps are on the host's clock. Cells are the median (worst). RAM and written blocks verified. The RAM is random.

The first two rows are from the current code, with five drains each (`--workloads cached --systems handoff ceph --baseline-seconds 0.5 --runs 5`), while two more handoff clusters with four idle guests each ran on the machine.
The others are from an earlier build on other machines. `--json` also writes each guest's timeline.

| Workload | System | Drain, s | Stop to resume, ms | Ping gap, ms | Write stall, ms | Writes completed during the drain |
|---|---|---|---|---|---|---|
| `cached`: 500 writes a second, a flush every 10 s | handoff | **1.03** (1.15) | 29 (40) | 83 (108) | 121 (155) | **75%** (74%) |
| | Ceph, default cache policy | 2.05 (3.15) | 29 (45) | 79 (176) | 154 (237) | 81% (30%) |
| | Ceph, writeback | 1.86 (2.00) | 106 (179) | 152 (209) | 220 (270) | 73% (27%) |
| | Shared uncached file | 1.66 (2.04) | 20 (34) | 68 (94) | 140 (163) | 97% (97%) |
| `flushed`: 100 writes a second, a flush after every tenth; another machine, with more stolen CPU time | handoff | 1.24 (1.37) | 22 (27) | 79 (118) | 132 (195) | 93% (91%) |
| | Ceph, default cache policy | 1.80 (1.99) | 22 (48) | 76 (113) | 186 (218) | 99% (96%) |
| | Ceph, writeback | 1.86 (2.14) | 26 (49) | 67 (91) | 183 (244) | 96% (92%) |
| | Shared uncached file | 2.19 (2.34) | 23 (31) | 66 (87) | 150 (177) | 99% (99%) |
| `storm`: `cached` while 32 other disks write 1.25 GiB | handoff | 1.50 (1.51) | 25 (31) | 82 (93) | 129 (174) | 67% (66%) |
| | Ceph, default cache policy | 2.29 (2.86) | 46 (644) | 105 (702) | 215 (906) | 79% (67%) |
| | Ceph, writeback | 2.81 (4.36) | 302 (1,703) | 357 (1,739) | 415 (1,966) | 59% (57%) |
| | Shared uncached file, which gets no storm | 1.91 (1.94) | 23 (34) | 73 (90) | 139 (162) | 98% (91%) |

- **Wins:** the `cached` drain takes 0.50 of the time on Ceph's default policy, and 21 CPU seconds against 39. That **misses** the goal of 0.33: all daemons and guests share the 32 cores, which
  [are the limit](decisions/relay-copies.md#the-limits), and [0.4 s pass before the first copy or after the first stop](decisions/drain-timeline.md). With dirty data, the stop is 4 to 12 times shorter than with Ceph's writeback. In the storm the worst ping gap is 93 ms, against 0.7 and 1.7 s.
- **Ties:** the stop of `cached` equals Ceph's, and its median ping gap is 4 ms longer. In the other workloads, the stop is within 2 ms of the file's, and the write stall is 0.9 times the file's.
- **Losses:** the ping gap is 1.12 times the file's in the storm and 1.2 times with `flushed`, against a goal of 1.1. The guests complete fewer writes than on the file or on
  Ceph's default policy, which **misses** the goal of 95%. With `cached`, a guest is 0.15 s behind its writes at its stop, [because each write waits for cores that the copy uses](decisions/drain-timeline.md#the-cause-of-the-lag), and 0.25 s at the drain's end.

## Compressible RAM on a slow link

```sh
sudo benchmarks/compare_drain.py --workloads cached --baseline-seconds 0.5 --systems handoff file-zstd --contents files --link-mbit 5000
```

The same four guests fill their RAM with their own programs and database. Each handoff host has an emulated link of 5 Gbit/s, which also carries its disk writes, and needs 6.7 s for the uncompressed data. QEMU
compresses with zstd, on an uncached file, and its four migrations are limited to that rate together. The CPU time is that of the whole machine during the drain, with the emulated guests, and for handoff with its storage servers.
Measured on the current relay and scheduler, with three drains each. Cells are the median (worst); the slowest drain was always the first.

| Cores | System | Drain, s | Over the uncompressed floor; the goal is 0.55 | CPU, s | Stop to resume, ms | Writes completed |
|---|---|---|---|---|---|---|
| 32 | handoff | 2.86 (4.20) | 0.43 (**0.63**) | 43 (54) | 22 (26) | 99% (99%) |
| 32 | QEMU with zstd | 2.18 (2.57) | | 27 (28) | 19 (22) | 98% (97%) |
| 8, with `taskset` | handoff | 4.37 (5.79) | **0.65** (**0.86**) | 31 (39) | 21 (25) | **93%** (91%) |
| 8, with `taskset` | QEMU with zstd | 3.27 (3.82) | | 24 (28) | 21 (37) | 98% (97%) |

**QEMU's zstd drains in 0.75 of handoff's time, with less CPU time**, which misses the goal of being ahead of it. [The journal](decisions/memory-compression.md#against-qemus-zstd) has the causes.

On the same link, four stand-ins with 2 GiB of [compressible RAM](../docs/reference/guests-and-checker.md) in total drain in 1.71 to 1.76 s, or 0.50 of their floor. A single one has only two channels to compress on, and takes **0.72 to 0.78**.
With random RAM they take 3.48 to 3.51 s, and 3.49 to 3.52 s with `--memory-compression off`.

## An adopted libvirt domain

`scripts/demo.sh --libvirt` pings a UEFI Debian guest with 1 GiB every 5 ms, while it runs `pgbench`. One run of each version, on a machine
that builds and tests kept at a load of 20 to 100. Cells are the step's seconds and its longest ping gap.

| Step | libvirt 11.3, QEMU 10.0 | libvirt 9.0, QEMU 7.2 (`--installed`) |
|---|---|---|
| `vm adopt` and the dry run | 1.0 s, 13 ms | 1.4 s, 30 ms |
| Block copy of its 3.1 GiB disk | 6.5 s, 78 ms | 9.1 s, 64 ms |
| `host drain` | 1.4 s, 66 ms | 3.4 s, 119 ms |
| `virsh migrate` | 6.3 s, 71 ms | 1.7 s, 101 ms |

## RAM, compared with plain QEMU

`benchmarks/qemu/compare_pause.py` alternates with the same QEMU on a shared `O_DIRECT` file, whose destination starts by itself.
The pause runs from `STOP` to `RESUME`, and the throughput is the populated RAM divided by the time of the whole copy.

```sh
QEMU_PROGRAM=$(scripts/unpack-qemu10.sh) benchmarks/qemu/compare_pause.py --rounds 7 --memory-mib 2048 --populated-mib 1536 \
  --variants autostart_tls_multifd autostart_unix_multifd
```

Measured with QEMU 10.0.2, software emulation and 1 vCPU, on an idle virtual machine with 32 cores. Plain QEMU has 4 multifd channels, and handoff [4 or 8](../docs/guides/qemu.md#memory-channels).
The first three rows are from the current relay. Cells have the median and the range.

| | Migrations | handoff, with TLS | QEMU with TLS | QEMU on a Unix socket, unencrypted |
|---|---|---|---|---|
| Gbit/s, 1.5 of 2 GiB populated | 7 | 34.8 (24.9-35.7) | 10.0 (9.3-11.5) | 28.0 (17.1-30.8) |
| Pause of that guest, ms | 7 | 13.0 (11.5-14.8) | 11.9 (10.1-15.3) | 8.3 (7.3-11.9) |
| CPU of `handoff-host`, s/GiB: source; destination | 7 | **1.39** (1.14-1.53); **1.28** (0.99-1.33) | | |
| Pause, 1 GiB unpopulated, ms | 15 | 12.1 (9.7-14.3) | 12.2 (7.4-15.9) | 8.1 (6.2-10.5) |
| Pause, 8 GiB unpopulated, ms | 7 | 11.8 (9.7-14.3) | 17.0 (12.7-22.0) | 10.3 (6.9-11.2) |
| Pause, 64 GiB unpopulated, ms | 3 | 11.1 (10.4-13.6) | 15.9 (11.4-26.2) | 9.4 (9.3-14.5) |

The throughput is 3.5 times that of QEMU with TLS, against a goal of 2.5. The first copy from each host has 4 channels, and reached 2.5 times. QEMU with 8 channels was not measured.
The CPU time **misses** the goal of 0.4 s/GiB: this processor [needs more for the cipher alone](decisions/relay-copies.md#the-limits). The pause is at most 1.1 ms longer than that of QEMU with TLS, and 1.7 to 4.7 ms
longer than on a Unix socket, against a goal of 3 ms.

## Busy guests

One run each, with [the test guest](../docs/guides/qemu.md#the-test-guest) rewriting 256 MiB on one vCPU:

| Dirty rate | Link | Outcome | Throttle | `pause_ms` | Longest gap of I/O / pings, ms |
|---|---|---|---|---|---|
| Unlimited: 2.6 GiB/s | 100 MiB/s | Refused after 3.3 s | None | 4 | 18 / 13 |
| Unlimited | 700 MiB/s | Moved in 4.6 s | 87%: stops of 67 ms | 188 | 155 / 451 |
| 150 MiB/s, which it keeps under the throttle | 100 MiB/s | Refused after 35 s | 89%: stops of 81 ms | 81 | 266 / 631 |

## virsh migrate, compared with a shared file

`HANDOFF_VIRSH_MIGRATION_COUNT=200 pytest -s tests/integration/libvirt/test_virsh_migrate_pause.py` alternates `virsh migrate --live --p2p` of the
verifying test guest (256 MiB) with the same domain on raw files with `cache='none'` and the same initial downtime limit. The pause runs from
QEMU's stop to its start. Four `handoff` migrations in each row had 2 GiB dirty, and took up to 27 s. All completed, with no error in the guest or `e2fsck`.

| 200 migrations each | Pause p50, ms | p90 | p99 | Maximum | Command p50, s |
|---|---|---|---|---|---|
| libvirt 9.0, QEMU 7.2: `handoff` | 44.4 | 67.0 | 92.5 | 163.0 | 1.12 |
| Shared file | 42.0 | 58.6 | 122.6 | 191.6 | 1.01 |
| libvirt 11.3, QEMU 10.0: `handoff` | 48.2 | 74.7 | 112.4 | 138.6 | 1.13 |
| Shared file | 43.6 | 66.8 | 147.4 | 192.5 | 1.03 |

This is one run, at a load average of 35 to 70 from other programs. That load decides the tail, so the run does not establish the goal of a p99
within 10 ms: after 150 migrations, the p99 of `handoff` was 16 and 4 ms higher than the file's.

## Live migrations under Nova

[The long form of the OpenStack test](../docs/guides/openstack.md#tests) migrates three emulated guests of 160 MiB concurrently, 51 times in all, with libvirt 9.0 and QEMU 7.2.
The pause is the one that the source host reports. The test's pause deadline is 60 s, so a slow switchover is measured and not aborted.

| Run | Pause p50, ms | Maximum |
|---|---|---|
| 1 | 51 | 148 |
| 2 | 36 | **492** |
| 3 | 46 | 122 |

All 153 completed, with no wrong read. The runs used development builds on one machine with 32 cores, at a load average of 30 to 70 from other programs.
The cause of the longest pause was not examined.

## Linux guests beside a flush storm

```sh
sudo handoff bench run scenarios/real-wave.toml   # about 80 s
```

16 Linux guests with 2 GiB of populated RAM each drain beside 512 stand-ins with 16 MiB, with 2.3 GiB dirty in all. In three audited runs on an idle machine, all 528 VMs moved
at their first attempt, without a violation. Pauses and gaps are p50 / p99 in ms; the goal for p99 is 25.

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Pause of all VMs, with the gaps of Linux guests | 8.0 / **177** | 6.2 / **156** | 6.5 / **161** |
| Pause of the stand-ins | 7.9 / 20 | 6.1 / 18 | 6.5 / 18 |
| Linux guests: stop to resume | 38 / **55** | 41 / **57** | 32 / **43** |
| Linux guests: ping gap; 7 ms before the drain | 128 / **250** | 139 / **215** | 94 / **212** |
| Linux guests: I/O gap; 9 ms before the drain | 133 / **237** | 106 / **194** | 112 / **161** |
| Linux guests: disk operations, during over before | 48% | 54% | 53% |
| Drain, s; the floor is 14.9 | 20.9 | 19.5 | 19.2 |
| Drain over the floor; the goal is 1.15 | **1.40** | **1.31** | **1.29** |

Most of a Linux guest's gap comes after its resume, while the destination's emulator translates its code again. Plain QEMU has that cost too, and KVM does not.
The rest is contention: 24 hosts share the 32 cores, and without other migrations the stop takes 10 ms. [The journal](decisions/switchover-priority.md) has the profile.
The Linux guests had left after 14 to 17 s, and kept all of their writes to RAM. The stand-ins completed their whole load.

## The flush storm

```sh
benchmarks/storm/run.py quarter --without-ram               # about 90 s; --help lists the variants
benchmarks/storm/run.py storm --without-ram > storm.jsonl   # 4 to 5 minutes on 32 cores
benchmarks/storm/plot.py storm.jsonl
```

In `scenarios/flush-storm.toml`, 40 of 80 hosts drain 2,560 VMs with 10.1 GiB dirty, half sequential and half scattered 4 KiB
blocks, beside 320 bystanders. Drain, admission and storage scheduling have their defaults.

Scaled down: a VM has 4 MiB dirty instead of 2 GiB, and storage is 6 servers capped at 80 MiB/s. Hosts have one shard and keep dirty
data for an hour. The network is loopback, and memory pre-copy is a delay of 1 s.

The variant `quarter` has 16 VMs per host and 2.5 GiB dirty. Each run had a random seed and no RAM, on an idle machine.
[The journal](decisions/flush-storm-figures.md) has figures for the other variants.

| Measure | Goal | Full storm, one run | Quarter storm, three runs |
|---|---|---|---|
| Guest pause p50, ms | | 3.5 | 3.4, 3.9, 3.3 |
| Guest pause p99, ms | 8 | **16.3** | 7.7, **8.7**, **8.2** |
| Guest pause max, ms | 100 | 42 | 14, 14, 15 |
| Drain time, s | | 89.5 | 19.8, 19.8, 20.0 |
| Its floor, s | | 70.1 | 17.4 |
| Drain time over the floor | 1.15 | **1.28** | 1.14, 1.14, 1.15 |
| Longest stall of a migrating guest, ms | 100 | 80 | 77, 76, 80 |
| Longest stall of a bystander, ms | 100 | 59 | 23, 23, 19 |
| Read p99 of a guest after its resume, ms | | 2.4 | 3.2, 3.7, 2.9 |
| Write amplification | | 3.4 | 3.9, 3.9, 3.9 |
| Bystander read p99 during the wave, ms | | 1.5 | 2.9, 3.5, 3.3 |
| The same, during over before | 2 | 1.45 | **3.4**, **3.4**, **3.0** |
| Bystander flush p99 during the wave, ms | | 18 | 7.6, 9.7, 8.3 |
| The same, during over before | 2 | **7.2** | **2.8**, **3.4**, **3.3** |

There was no violation, each VM needed one attempt, the migrating guests completed all offered load, and no base block was evicted.
The full storm overlapped the scrub, which has since been made to yield. In a smaller, simulated storm, that [lowers the drain from 1.23 to 1.09 times its floor](decisions/storm-limits.md).

The server's write and sync of the commit is the largest [part of the pause](../docs/concepts/handoff.md#parts-of-the-pause), and most of its tail. Cells are p50 / p99 in ms.

| Part | Full storm |
|---|---|
| `stop` | 0.24 / 0.82 |
| `flush` | 0.02 / 0.12 |
| `transfer` | 0.04 / 0.24 |
| `peer_round_trip` | 0.46 / 1.2 |
| `load` | 0.32 / 0.99 |
| `storage_round_trip` | 0.42 / 1.1 |
| `storage_queue` | 0.00 / 0.00 |
| `storage_sync` | 1.8 / 13.7 |
| `resume` | 0.46 / 1.7 |

## A wave on separate machines

40 hosts drain 2,560 stand-in VMs to 40 others, on 93 virtual machines: 2 cores for each host, 4 for each of 12 storage servers without a device cap, and 8
for one etcd member, one controller and the benchmark. A VM has 5 MiB of dirty data and 1 MiB of RAM. The traffic runs through tunnels that use the machines' own
cores, with about 260 MiB/s for each link and a round trip of 2 ms or more. Single machines lost up to 62% of their CPU time to other tenants, and the longest pauses were on those.
To repeat a run, [deploy a cluster](../docs/guides/deployment.md) and give `scenarios/separate-machines.toml`, with `memory = "1MiB"` instead of `precopy_duration`,
to [`bench run --config`](../docs/reference/scenarios.md#running-clusters).

These three audited runs of `937e8a76` had no violation, and left no VM behind. In the third, the servers' disks were nearly full. Ratios are the bystanders' p99 during the wave over that before it.

| Run | Pause p50 / p99 / max, ms; the goal for p99 is 40 | Drain, s | Longest stall of a migrating guest, ms | Read and flush ratios |
|---|---|---|---|---|
| 1 | 17 / **88** / 275 | 55 | **244** | 0.8, 1.6 |
| 2 | 15 / **60** / 199 | 33 | **294** | 0.8, 1.7 |
| 3 | 19 / **101** / 260 | 88 | **2,070** | 0.8, 1.5 |

[The journal](decisions/wave-on-separate-machines.md) shows where the time goes. These runs predate [a fix of the drain's tail](decisions/wave-on-separate-machines.md#the-cause-of-the-longer-tail). The journal also has an earlier build, which was faster on the same machines, and waves with Linux guests, a frozen
server and a rebuild.

## Drain scheduling

The goals are a drain within 1.15 times its floor, and an estimate within 25% of the drain time. No seed was used for tuning.

`benchmarks/wave/drain_busy_guests.py SEED...` draws fleets with 1 to 1,000 MiB of RAM and skewed dirty rates of up to 45% of an emulated link. It computes its own floor, with the unavoidable
resends. These figures are of the current scheduler, with one run of each seed. No VM was throttled or needed a second attempt. The real processes shared 32 cores with other programs, at a load average of about 120.

| Guests and arguments | VMs | Drain time over that floor | Pause p99, ms |
|---|---|---|---|
| Simulated stand-ins, whose hosts do not know the link's rate: `$(seq 1101 1108) --simulate` | 37-168 | 1.03-1.06 | 5-14 |
| Stand-ins: `1031 --sources 8 --destinations 8 --guests 32 --link-mib 50` | 256 | 1.09 | 67 |
| Linux guests: `1022 1023 1024 --qemu --sources 1 --guests 6 --min-mib 64 --link-mib 100` | 6 | **1.29-1.32** | 145-181, with the ping gap |

The Linux guests completed 90 to 101% of their usual disk operations. That floor omits what their kernels dirty, cache warming and the three copies of their disk writes; the last two took 8% of the link
in one run. Over the floor that the benchmark reports, their drains took **1.17 to 1.28** times as long.

The remaining figures are older, and their floors count no resends. `benchmarks/wave/measure_scheduling.py MEASUREMENT SEED... --qemu PROGRAM --kernel FILE` draws a local cluster from each seed: idle Linux
guests under QEMU 10, stand-ins with dirty caches, and TLS. Each seed of the table ran once, on 12 cores of a shared machine.

| Measurement and seeds | Drain time over its floor | Estimate over drain time |
|---|---|---|
| `drain`, 1021, 1026, 1029: links of 100 to 120 MiB/s, 13 to 18 s | 1.04-1.06 | 0.98-1.01 |
| `drain`, 1022-1024, 1028, 1030: links of 300 MiB/s, 3 to 7 s, of which QEMU's start takes about 0.3 s | 1.12-**1.24** | 0.87-1.03 |
| `drain --large --second`, 1025, 1027, 1031: unlimited links, so the CPUs limit | No floor | 1.22, **0.49**, 0.80 |
| `drain --large`, the same seeds: the first drain of such a cluster, on a heavily loaded machine | No floor | **0.15**-0.76 |

`benchmarks/wave/drain_whole_vms.py $(seq 1201 1220) --simulate` drains stand-ins with RAM, dirty data and emulated links in the
[simulator](../docs/internals/simulation.md), with floors of 6 to 13 s:

| Dirty data | Seeds | Drain time over its floor | Estimate over drain time |
|---|---|---|---|
| Storage needs at most 0.7 times as long as the link | 12 | 1.02-**1.23** | 0.85-0.99 |
| Storage needs up to 1.2 times as long | 8 | 1.10-**1.75** | **0.67**-0.95 |

Three things are not in the floor: the pages that busy guests send again, up to 17% here; the RAM copy that follows the last writeback; and the
placement of a few large logs, which can share one server while others are idle.

`measure_scheduling.py rollout 1011 1012 1013 --jobs 3` compares the drains of a rollout of 6 hosts with dirty and with clean caches; the goal is 1.1 times.
Two runs on an idle machine with 32 cores gave 0.91, 1.06 and 1.10, and 1.04, **1.103** and 1.04. The drains of a rollout took 12 to 15 s in all, and the same seed
varied by up to 10% between the runs. The canary's writeback cannot start early: its drain took 1.4 to 3.2 s with dirty caches, and 1.4 to 1.7 s with clean ones.
A VM moved 1.17 times on average, and at most twice.

## Random fleets

[The generator's](../docs/internals/random-fleets.md) seeds 5000 to 5023 in the simulator, of which none was used for tuning. Every run had no
violation and one attempt per VM. The goals apply to the runs without RAM. VMs that boot during the drain have no baseline, so the bystander
ratios exclude them, and only their stalls count.

| Figure | Goal | Without RAM: misses of 24 | Median | Worst (seed) | With RAM: misses | Worst (seed) |
|---|---|---|---|---|---|---|
| Pause p99 | 20 ms | 2 | 5.5 ms | 30 ms (5004) | 5 | 107 ms (5014) |
| Stall of a migrating guest | 100 ms | 1 | 37 ms | 307 ms (5014) | 1 | 112 ms (5014) |
| Stall of a bystander | 100 ms | 3 | 31 ms | 112 ms (5005) | 3 | 109 ms (5008) |
| Bystander reads, during over before | 2 | 19 | 4.1 | 29 (5004) | 19 | 28 (5004) |
| Bystander flushes, during over before | 2 | 11 | 1.6 | 24 (5016) | 9 | 16 (5016) |
| Drain over floor | 1.15 | 18 | 1.28 | 2.1 (5019) | 20 | 2.2 (5019) |

| Miss | Cause |
|---|---|
| Pause | A fast writer waits for its last writes, and 1 MiB takes 25 ms on a link of 40 MiB/s. |
| Stalls, flushes | The stalls that were traced are flushes of 1 MiB or more on a slow link, and requests behind them: [the limits of flow control](../docs/internals/flow-control.md#limits). The figures include stalls that the drain did not cause. |
| Reads | A read waits for the bulk batches in the device, which serves requests in order. |
| Drain | The floor omits cache warming, which takes about a tenth of a saturated link. It counts no rewrite of a block that was dirty at the start, although a throttled guest adds at least half of its dirty data again. It also spreads the data evenly over all servers, which a few dirty disks do not. |

### On real processes

Seeds 4000 to 4004 without RAM, three at a time on 12 cores of a machine whose other cores and disk were overloaded. Four of them cap devices or links.
No run had a violation.

| Figure | Misses of 5 | Range |
|---|---|---|
| Pause p99 | 5 | 27 to 118 ms |
| Longest stall of any guest | 3 | 55 to 189 ms |
| Bystander reads; flushes, during over before | 4; 2 | 1.4 to 25; 1.1 to 45 |
| Drain over floor, where there is one | 4 of 4 | 1.23 to 1.83 |

### Fast writers on real processes

Two hosts with links of 40 MiB/s drain 20 light guests and four that write 1 MiB at a time, 30 times a second, with up to 64 writes outstanding.
[The journal](decisions/fast-writers.md#real-processes) has the scenario. Three runs with RAM on 32 cores at a load average of about 60 had no violation, and each VM needed one attempt.

| Figure | Goal | Three runs |
|---|---|---|
| Pause p50, ms | | 15, 17, 16 |
| Pause p99, which is the longest of 24, ms | 300 (P5) | 77, 131, 95 |
| Longest stall of a migrating guest, ms | 100 | 87, **128**, 95 |
| Longest stall of a bystander, ms | 100 | 47, 27, 34 |
| Drain, s; the floor is 8.2 | | 20.9, 20.2, 21.6 |
| Drain over floor | 1.15 | **2.6**, **2.5**, **2.6** |

## Large servers

`benchmarks/measure_scale.py large-pool --terabytes N --wave-count 5` drains 512 stand-in VMs with 1 MiB dirty each, on 3 real servers with
2 shards and an emulated device of 200 MiB/s. **The stored data is synthetic:** the index has a real entry for each 1 MiB, and the segments
are sparse files in a tmpfs, so index reads never wait for a device. It needs root and the `shard_synthesizer` target.

| Data on each server | Empty | 0.3 TB | 3 TB | 30 TB |
|---|---|---|---|---|
| Clusters; waves, all without a violation | 3; 6 | 1; 3 | 1; 3 | 3; 18 |
| Pause p50, median of the waves | 3.3 ms | 3.1 ms | 3.1 ms | 3.2 ms |
| Pause p99, median of the waves | 6.5 ms | 7.6 ms | 5.6 ms | 6.7 ms |
| Pause p99, range | 5.2-7.0 ms | 6.6-8.1 ms | 5.5-8.4 ms | 5.7-9.0 ms |
| Drain time, median | 3.1 s | 3.1 s | 3.1 s | 3.1 s; 3.8 s during the scrub |
| Server turns over 2 ms of CPU time, in all waves | 1 | 1 | 0 | **1** |
| The same on the hosts | 0 | 1 | 2 | 0 |
| The same on the controller | 2 | 6 | 2 | **13** |
| Memory of a server | 108 MiB | 252 MiB | 265 MiB | 344 MiB |
| Start of the cluster | 0.6 s | 0.7 s | 1.9 s | 14 s |

The middle columns are from another machine. At 30 TB the p99 pause is 1.04 times an empty pool's, against a goal of 1.25. The goal of no turn over 2 ms is **missed**; the
controller's [traced turns](decisions/large-shards.md) are its replies to the benchmark. The last two waves of each cluster ran during the scrub, which needs a quarter of
this device to read 30 TB in 7 days.

**Memory levels off.** Under 5,000 random writes a second (`measure_scale.py --in-memory soak --minutes 40`), a server has 73, 132, 136, 139 and
140 MiB after 1, 4, 10, 20 and 40 minutes. That excludes the 16 MiB of buffers that each shard populates at its start. Each shard's index has a block cache
of 64 MiB and two memtables of 16 MiB.

## An aged pool

`benchmarks/measure_scale.py --in-memory aged-pool --capacity-mib N` fills servers to 70%, overwrites the data with random 4 KiB writes, lets
them idle, and drains a wave of 4% of the capacity, which the emulated devices write in 4 s. `--live-share 0` is the fresh pool. Idle-time collection leaves
the pool 85% used. Each figure is from one run on an overloaded machine, which lengthens both drains. The sizes span a factor of 10, not of 100.

| Capacity of a server | Device | Drain, fresh | Drain, aged | Ratio; the goal is 1.25 |
|---|---|---|---|---|
| 0.5 GiB | 5 MiB/s | 14.5 s | 101 s | 7.0, a **miss** |
| 1.25 GiB | 13 MiB/s | 7.9 s | 7.9 s | 1.00 |
| 4 GiB | 41 MiB/s | 5.6 s | 5.4 s | 0.96 |
| 5 GiB | 51 MiB/s | 4.8 s | 4.9 s | 1.03 |

The guests' own writes do not shrink with the pool. In the smallest one they add up to a quarter of the capacity, so appends wait for garbage collection.

### During a rebuild

`handoff bench run scenarios/aged-pool.toml`: 8 hosts, 48 stand-in guests, and 3 servers with one shard on one virtual disk. One
server is wiped and rebuilt while 4 hosts drain three times. It takes 5.5 minutes and about 13 GiB. In the first run,
garbage collection did not [yield to writes](../docs/internals/storage-format.md#space).

| | Full size, idle machine | A quarter of the size, overloaded machine |
|---|---|---|
| Extents in a shard; live share of the capacity; written over live bytes | 5.39 million; 65%; 5.0 | 1.34 million; 65%; 5.0 |
| Violations, VMs left behind, aborted attempts | 0, 0, 0 | 0, 0, 0 |
| Pause p50 / p99 / max | 3.9 / 15 / 18 ms | 15 / 64 / 73 ms |
| Longest stall of a guest | 44 ms | 378 ms |
| Rebuild of the server | 86 s | |

**A stand-in guest's pause waits for its reads in flight**, and a read of such data takes up to one device request for each sector. In the second run, that wait had a p99 of 19 ms, and
reads one of 260 ms. On a disk that other programs saturated, at a load average of 100 to 200, one full-size run had a p99 pause of **358 ms**, which misses the promise:
4 of 283 pauses exceeded 300 ms, although the admission refused 84 of 367 attempts. Without [its rule for stalls](../docs/concepts/handoff.md#admission), the p99 reached 1.1 s.

### Sequential reads

`benchmarks/measure_scale.py aged-read --disk-mib N --write-size B` overwrites a disk twice at random, and reads it with a cold cache at once and
after [defragmentation](../docs/internals/storage-format.md#defragmentation). Rates are in MiB/s, and the last two are medians of three reads. The runs had 14 cores.

| Disk, write size | At once | Defragmentation | Afterwards | Fresh disk | Write amplification |
|---|---|---|---|---|---|
| 16 MiB, 4 KiB | 250 | 0.5 s | 333 | 500 | 1.3 |
| 160 MiB, 4 KiB | 249 | 2.7 s | 727 | 727 | 1.7 |
| 1,600 MiB, 4 KiB | 108 | 22 s | 884 | 929 | 1.7 |
| 160 MiB, 512 B | 46 | 9.2 s | 597 | 788 | 1.9 |

The goal of half a fresh disk's rate is met after defragmentation, and **missed** before it. Until then, 1 MiB of 512-byte writes takes about 1,100 device requests.

## Repair

`benchmarks/measure_scale.py missed-write --extent-count N` makes a server miss one 4 KiB write and restart, kills another server as soon as the first
serves, and flushes at once. The extents are synthetic, and the runs had 14 cores.

| Extents in the log | Flush: median and maximum of 10; the goal is 100 ms |
|---|---|
| 300,000 | 61, 90 ms |
| 3 million | 75, 86 ms |
| 30 million | 67, 89 ms |

The host takes up to 40 ms to notice the restarted server, and the source scans the index of one 64 MiB range, which has 65,536 extents here.

`benchmarks/measure_scale.py --in-memory rebuild` loses the fullest of 8 idle servers with emulated devices, on 18 cores. Each byte is read once and written once.

| `--device-mib-per-second`, `--disk-count`, `--min-disk-mib` | Lost data | Rebuild | Share of the others' bandwidth; the goal is 70% |
|---|---|---|---|
| 120, 48, 2 | 92 MiB | 0.44 s | 50%, a **miss**: the copies need only 0.22 s |
| 120, 240, 4 | 920 MiB | 2.7 s | 80% |
| 120, 240, 16; two runs | 3,456, 3,472 MiB | 9.1, 9.6 s | 91%, 86% |
| 120, 240, 40 | 8,680 MiB | 25 s | 84% |
| 30, 240, 4 | 866 MiB | 9.3 s | 88% |

**Extrapolated** at 80%, 30 TB on 40 servers take 32 minutes if each has 1 GB/s to spare. One log has two sources, but one destination, which a single
log of 1 GiB kept 95% busy (120, 1, 1024). A full log of 2 TiB alone therefore takes 39 minutes at that rate.

## The data path, compared with Ceph RBD

```sh
scripts/build.sh
benchmarks/compare_data_path.py --disk-mib 128 --seconds 2 --disk-counts 8 \
    --systems handoff-tls ceph device --rows sequential read flush verify   # the comparison
benchmarks/compare_data_path.py --disk-mib 256 --seconds 2   # all workloads, in about 25 minutes
benchmarks/compare_data_path.py --systems handoff-tls --rows read --disk-counts 1 --runs 1   # one row, in seconds
```

- The machine was an otherwise idle VM with 32 AMD EPYC cores and one virtio disk, which held all three replicas.
  Its physical host had other tenants. The systems ran alternately.
- Eight disks fill half of each server. A timed workload lasts 2 s and ends with a flush. That is short and small;
  the script's defaults are 512 MiB and 4 s. Requests are 1 MiB at depth 16 or 4 KiB at depth 32, for each disk.
- A cold read starts with empty caches and repeats no block. A fragmented read is the same after random overwrites.
  Ceph receives far fewer of those, because they are limited by time, so its disks are less fragmented.
- The timed workloads do not verify data. After them, the row `verify` overwrites every disk with checksummed blocks,
  partly at random, and checks every block through empty caches.
- handoff runs through NBD, with 16 host shards, 4 storage shards and at most 32 MiB dirty per disk. Writes that the cache
  absorbs do not count. Garbage collection runs during writeback. CPU times include [polling](../docs/reference/daemon-options.md).
- Ceph 16.2 runs with tcmalloc and SSD settings, without authentication or encryption, and through librbd, **not NBD**.
  It uses the system's TCP congestion control, here BBR, whereas handoff selects Reno on loopback, which costs less CPU time.

Cells are the median and range of 3 runs. The device's write figures are its sequential
bandwidth divided by 3. One device per server has not been compared.

| Workload | handoff with TLS | Ceph | Device | Goal |
|---|---|---|---|---|
| Sequential writeback, 8 disks, MiB/s | 886 (803-1,043) | 758 (752-844) | 1,125 (937-1,129) | 2x or 90% of the device: **missed**, 1.2x and 79% |
| Storage CPU for it, s/GiB | 8.0 (7.3-8.6) | 4.9 (4.8-5.0) | | 1/5: **missed**, 1.6x |
| Cold sequential read, 8 disks, MiB/s | 2,185 (2,179-2,438) | 2,224 (2,130-2,294) | 4,127 (4,051-4,172) | 2x: **missed**, 1.0x |
| Cold random read, 8 disks, kIOPS | 112 (106-120) | 47 (45-59) | 126 (117-128) | 3x: **missed**, 2.4x; the device allows 2.7x |
| 4 KiB write + flush, mean ms | 0.68 (0.50-0.73) | 2.3 (2.0-2.5) | 0.18 (0.16-0.19) | 4x: **missed**, 3.5x. Within 4x the device: met, 3.8x |

The first two rows are from `--rows sequential` alone, which verifies no data. The others were measured with
[shorter device batches](decisions/device-model.md), and each of their runs of handoff passed `verify`.

### CPU time of a cache miss

`benchmarks/measure_miss_cpu.py build/bin`, on a busy 32-core virtual machine. Cells are the range of three runs, in µs for each 4 KiB read, without polling.
The goal of 37 µs is **missed**; [half of the time is in the kernel](decisions/cache-miss-cpu.md).

| Queue depth | Host | Storage | Total |
|---|---|---|---|
| 32 | 16-19 | 23-27 | **40-46** |
| 1 | 83-88 | 140-151 | **226-239** |

## Disk operations

These are wall times of the commands in the guides on [disks](../docs/guides/disks.md), [block copies](../docs/guides/libvirt-disks.md) and
[backups](../docs/guides/libvirt-backup.md), for a 20 GiB disk with 2 GiB of random data. They come from one run on a local cluster with libvirt 9.0 and
QEMU 7.2, at a load average of 25 to 50 from other programs. A backup's time includes up to 1 s of polling.

| Operation | Time | For comparison |
|---|---|---|
| Move a disk in | 7.1 s | 2.2 s to a local file |
| Full backup of a raw disk; of a qcow2 disk | 5.8 s; 3.8 s | 3.5 s from a local file |
| Incremental backup, of a guest that rewrites 8 MiB | 0.5 s | |
| Pause of 4 migrations with a qcow2 disk and a checkpoint | 27 to 42 ms | 26 to 73 ms with a raw disk |
| `image create`, 3 times | 5.9 to 6.4 s | 22.5 s for an export and an import |
| `disk resize` under a guest, to 30 GiB, 1 TiB and 16 TiB | 0.13 to 0.16 s | 0.09 s for a detached disk |
| The same under an NBD client that writes as fast as it can | 0.7 to 0.8 s; its longest write takes 8 to 12 ms | |

### Snapshots

```sh
benchmarks/measure_snapshots.py build/bin stall
benchmarks/measure_snapshots.py build/bin reads --runs 5   # --extent-kib 4 for the last row of its table
benchmarks/measure_snapshots.py build/bin pause
benchmarks/compare_data_path.py --systems handoff-tls ceph --rows snapshot --disk-mib 256 --seconds 2 \
    --live-fraction 1 --host-shards 2 --storage-shards 2
```

All figures are from a local cluster, at a load average of 30 to 50 from other programs, which also shared its device. Ranges are of three runs unless a row says otherwise.

The stall is the longest write of an NBD client, at depth 1, during `snapshot create` with 2 GiB dirty. Its goal is 50 ms. A [seal](../docs/internals/protocol.md#seals) waits for five syncs in sequence.

| Writer | Stall | Command |
|---|---|---|
| 4 KiB every millisecond | 13 ms, 18 ms and **75 ms**; in that run, every synced write took 12 ms | 5.8 to 7.8 s |
| 4 KiB without a break | 9 to 13 ms | 4.9 to 5.4 s |
| 256 KiB without a break | 12 to 14 ms | 8.4 to 9.2 s |

For the reads, two disks of 1 GiB get the same writes: all of it once, and then 100 times 0.5% of it at random. One has a snapshot before each of those. Every run starts a host
with an empty cache, and the script compares the disks at the end. Cells are the speed with 100 layers over that with none, as median and range. The goal is 0.8.

| Size of the random writes | Random 4 KiB, depth 1 | Random 4 KiB, depth 32 | Sequential 1 MiB, depth 4 |
|---|---|---|---|
| 64 KiB, five runs | 1.09 (0.82-1.36) | 0.89 (0.88-1.10) | **0.70** (0.66-0.73) |
| 4 KiB | 0.82 (0.70-1.27) | 0.93 (0.83-1.15) | **0.45** (0.41-0.47) |

In 30 alternating migrations each, a stand-in guest without RAM paused for a median of 4.8 ms with 100 layers, and of 3.2 ms with none. The maxima were 10.7 and 8.8 ms.

The comparison with Ceph has [the method of the data path](#the-data-path-compared-with-ceph-rbd), for one disk without dirty data. Each first write is to another 4 MiB. The creation includes the start of each system's CLI.

| Workload | handoff with TLS | Ceph | Goal |
|---|---|---|---|
| Snapshot creation, ms | 105 (96-127) | 173 (129-224) | |
| First 4 KiB write after a snapshot + flush, mean ms | 1.25 (0.59-1.72) | 11.6 (4.8-12.4) | 2x: met |
| Cold sequential read of a clone, MiB/s | 638 (545-959) | 1,080 (1,045-1,148) | |
| Cold random read of a clone, kIOPS | 22 (21-31) | 17 (16-24) | |

### Merges and flattening

`benchmarks/measure_merges.py` deletes a [snapshot](../docs/guides/snapshots.md#delete-it) with 512 MiB of random data, and checks the disk afterwards. These are three runs on a local cluster,
on a machine that other programs kept busy. A merge is timed from the start of `snapshot delete` until `disk show` has one layer less.

| Operation | Time |
|---|---|
| Merge with a later snapshot of 32 MiB | 0.25 to 0.40 s |
| The same in 8,192 scattered blocks | 0.62 to 0.92 s |
| The same 32 MiB after a resize that added a log, which copies both snapshots | 1.8 to 2.3 s |
| `disk flatten` of a clone of that snapshot | 1.8 to 2.0 s |

### Exports of snapshots

`benchmarks/measure_exports.py` times [these commands](../docs/guides/backup.md) for a 100 GiB disk with 1 GiB of random data, and compares each file with `qemu-img`. The ranges are
of three runs on a local cluster with TLS, beside other programs that kept most of its 32 cores busy. A block has 4 KiB.

| Command | Time | File |
|---|---|---|
| Whole export, raw; qcow2 | 3.5 to 4.1 s; 4.5 to 4.9 s | 1 GiB |
| Whole export, raw, through 105 layers | 5.8 to 6.7 s | 1 GiB |
| `disk import` of the qcow2 file | 2.9 to 3.5 s | |
| `--since`, no change | 0.12 to 0.15 s | 128 KiB |
| `--since`, 64 MiB in sequence | 0.43 to 0.45 s | 64 MiB |
| `--since`, 1,000 scattered blocks | 0.28 to 0.47 s | 17 MiB |
| `--since`, 10,000 scattered blocks; the same over 100 snapshots | 1.3 to 2.4 s; 1.9 to 2.2 s | 149 MiB; 146 MiB |

## Limits and sharing

`benchmarks/measure_disk_sharing.py limits build/bin` runs fio for 5 s under seven [limits](../docs/guides/disk-limits.md), from 100 to 20,000 IOPS and from 5 to 40 MiB/s, one of them a burst. All 21 runs were 1.6 to 2.0% above the limit.

`benchmarks/measure_disk_sharing.py sharing --seconds 3` runs fio on two disks without limits, on three servers whose devices are emulated at 100 MiB/s. Each cell is the range of three runs, which alternated with
`09d61b0d`, the build before the change. Other programs kept the machine at a load average of 35 to 60, and shared its disk. The reader keeps 32 requests of 1 MiB in flight, and the writer flushes every 4 MiB.

| First disk | Second disk, on another host | First, a second | Before | Its p99, ms | Before | Second, MiB/s | Before |
|---|---|---|---|---|---|---|---|
| 8 KiB commits | Idle | 490-796 | 475-653 | 6-8 | 6-17 | | |
| | Writer | 221-385 | 129-189 | 11-40 | 30-35 | 73-75 | 70-83 |
| | Writer on the same host | 227-364 | 156-183 | 11-30 | 30-35 | 69-76 | 77-79 |
| | Reader | 180-230 | 10-21 | 7-20 | 115-405 | 289-299 | 270-308 |
| 8 KiB reads | Reader | 235-272 | 9-87 | 6-9 | 146-173 | 273-290 | 294-303 |
| Four reads of 64 KiB | Reader | 531-613 | 38-39 | 12-20 | 137-167 | 215-263 | 298-302 |

## Daemon restarts

`benchmarks/crash_daemons.py --kills 1000 --hosts 6 --vms 18` kills [the daemons](../docs/concepts/daemon-restarts.md) at random times, under stand-in guests and continuous drains. Half of the guests never flush.

| Kills | Of those, within 80 ms of a daemon's start | Reloads | Migrations; those that a restart of their source interrupted | Checked reads | Reboots, violations |
|---|---|---|---|---|---|
| 1,000 | 305 | 49 | 398; 119 | 470,522 | 0, 0 |

`benchmarks/crash_daemons.py --stalls --hosts 1 --vms 64 --dirty 512M --cache-size 100G --kills 1 --warmup 45` measures the time from the kill until the last of 64 VMs with 32 GiB of dirty data is served again.
The end is the daemon's log line for the last reacquired disk. The 32-core virtual machine ran nothing else, but in runs 2 and 3 its CPUs waited for their physical host.

| | Goal | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Stall | 500 ms | 296 ms | **520 ms** | 484 ms |
| Reboots, violations | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

The 45 s let the cache reach huge pages. [The next section](#the-cache-region) times the exit and the recovery alone. Without `--warmup`, the kill directly follows the writes. That stalled for
384, 325 and 371 ms on another idle machine. [An overloaded machine](decisions/host-launcher.md#measurements) takes longer.

## The cache region

Both benchmarks run the production cache over in-memory storage, on a 32-core Xeon virtual machine at a load average of 40 to 60.

`build/test-bin/restart_benchmark 32` writes 32 GiB of scattered 4 KiB blocks to 64 disks, waits for [huge pages](../docs/internals/cache-region.md#huge-pages), and kills and restarts the process five times.
It measures the part of a restart that grows with the cache. The start of the daemon, the reacquisition and the clients' reconnection are additional, and the goal for the whole stall is 500 ms.

| Step | Median | Range |
|---|---|---|
| Exit of the killed process | 35 ms | 30 to 40 ms |
| Recovery, which uses 1.1 to 1.2 s of CPU time | 239 ms | 230 to 261 ms |

The recovery grows with all cached blocks, clean ones included, and one thread builds each disk's index. Without huge pages, the exit took 66 to 74 ms for each GiB.

`build/test-bin/cache_benchmark` times random 4 KiB writes inside the cache, in three alternating runs. Nearly all, or three quarters, overwrite a dirty block, which is the costliest case.

| Written range | Without the region | With it |
|---|---|---|
| 1 MiB | 237, 243, 245 ns | 282, 285, 336 ns |
| 1 GiB | 1,379, 1,507, 1,550 ns | 1,251, 1,319, 1,438 ns |

Whole writes were measured with `fio --ioengine=nbd --rw=randwrite --bs=4k --size=128M --time_based`, alternating between the daemons without and with the region. Each has `shards=1` and `busy-poll=0s`,
and each run starts with an empty cache. Cells are the median and the range. The goal is at most 5% more for a write.

| Series | Depth | kIOPS without | With | Daemon's CPU µs for a write, without | With | Change |
|---|---|---|---|---|---|---|
| Ten runs of 2 s, at a load average of 20 | 32 | 138 (125-151) | 148 (134-153) | 6.5 (6.1-7.2) | 6.4 (6.1-7.1) | -2% |
| Three runs of 4 s, on the machine of [the stalls](#daemon-restarts) | 32 | 114 (81-124) | 91 (62-124) | 8.5 (7.8-10.8) | 10.3 (7.8-11.7) | **+21%** |
| The same | 1 | 9.4 (7.1-10.2) | 8.9 (4.4-10.1) | 48 (43-58) | 50 (44-75) | +5% |

The first series meets the goal, and agrees with the 40 ns above. The second misses it at depth 32, but its runs of one daemon differ by 36% or more, so it cannot resolve 5%.

## Virtual hosts

| Cached 4 KiB requests | `physical` | `virtual` |
|---|---|---|
| Read, queue depth 1, p50 µs | 20 (16-22) | 107 (96-132) |
| Unflushed write, queue depth 1, p50 µs | 16 (13-17) | 107 (102-129) |
| Read, queue depth 32, kIOPS | 68 (66-75) | 53 (48-64) |

The figures are the median and range of five alternating runs of `fio --ioengine=nbd --bs=4k --size=32M --time_based --runtime=2` on a local cluster, on a
shared 32-core virtual machine at a load average of about 75. A real network adds its round trip to `virtual`.

## The controller

```sh
benchmarks/measure_scale.py --in-memory control-plane --host-count 2000 \
  --phases idle wave failover failover-in-wave overload-in-wave
```

Real controllers and etcd, with [stubs](../docs/internals/scaling.md#the-control-plane) for the other nodes, without TLS. Each host has 30 VMs, and a wave drains a tenth of the hosts.
A failover lasts from SIGKILL to the first answered query. In an overload, the leader's thread shares one CPU with 15 busy processes for 20 s.
The machine was a shared virtual one, with a load average of 45 to 115 on 32 cores. Each cell is a range over the runs, and bold figures miss their goal.

| | Goal at 2,000 hosts | 2,000 hosts | Runs | 3,800 hosts, one run |
|---|---|---|---|---|
| The leader's thread, idle | 15% | 14.0-**15.6%** | 2 | |
| Failover, idle | 4 s | 3.5-3.7 s | 3 | |
| Failover in a wave | 4 s | 3.8-4.0 s | 2 | 4.3 s |
| A wave; the thread's CPU time for it | | 6.5-9.1; 5.7-8.3 s | 6 | 14.4; 14.3 s |
| `cluster status` in a wave, median; maximum | 0.2 s | 0.17-**0.38**; **0.63 s** | 8 | 0.37; 0.79 s |
| `vm list` in a wave, median; maximum | 1 s | **1.1-2.2**; **3.5 s** | 8 | 4.4; 6.3 s |
| `vm show` in a wave, median; maximum | | 0.07-0.26; 0.74 s | 8 | 0.24; 0.51 s |
| `cluster status`; `vm list`, idle | | 0.09-0.10; 0.45-0.51 s | 2 | |
| From the end of an overload until no report fails | 10 s | 0.8-1.4 s | 2 | |
| Longest time without a run lease's renewal: in a wave; with a failover | | 1.3; 5.1 s | 3; 5 | 1.3; 5.5 s |

No run marked a host down or recorded a VM on another host than its actual one. A failover in a wave aborts the attempts that have not begun, and the drain repeats them.
The leader and the standby use 0.7 and 0.5 GiB at 2,000 hosts.

A stub's migration takes 1 s, so this wave saturates the thread with 1,000 migrations a second. Every query then waits for the commits that are queued before it, which `vm show` measures.
`vm list` does so for each of its pages, and needs about 0.25 s of the thread besides. The goal of 5,000 hosts was not measured: beyond 3,800, the stubs exceed the machine's limit of 20,000 descriptors.

## A rollout of a cell

**Simulated** with [`rollout_simulation`](../docs/internals/scaling.md#simulated-rollouts): 2,000 hosts, 85% allocated to 60,279 VMs, in waves of 200. The goals are 6 h and 1.2 moves for each VM.
Each row is one seed, and takes about 3 CPU minutes. Storage servers and control machines are not included.

| `--reboot`, `--soak` | Duration | Moves for each VM | Moves between zones |
|---|---|---|---|
| 5 min each | 3.43 h | 1.10 | 13,688 |
| 10 min each | 5.80 h | 1.09 | 15,670 |

With a real controller and runner, and 500 stub hosts (`benchmarks/measure_scale.py control-plane --host-count 500 --phases rollout`), a rollout without reboots and with a soak of 10 s
made 15,033 migrations in 316 s. The controller's thread was 15% busy, and no host was marked down. That is one run, on a shared machine with a load average of 100 on 32 cores.

## The loss of a zone

The zone of the leader goes silent during a wave. The goal is 30 s until its VMs run, as far as they fit. Both were measured on a shared 32-core machine with a load average of 70 to 120.

| Fleet | Command | Until the last restart | Other results |
|---|---|---|---|
| Real daemons: 15 hosts, 6 servers and 120 VMs under verified load; zones 2 ms apart | `handoff bench run scenarios/zone-loss.toml` | 24.3-26.7 s in three runs | 0 violations. No surviving guest stalled for more than 221 ms. Between zones: 10-13 MiB of 130-136 MiB from servers to hosts, none of 74 MiB of migrations, and 64% of the written bytes. |
| Real controllers and etcd, with stubs of 2,000 hosts, 201 servers and 60,000 VMs, 85% full | `benchmarks/measure_scale.py zone-loss` | 24.2-25.2 s in three runs | About 2,450 of 20,010 VMs fit, among them all of the higher priority. The drains of the surviving hosts finished. |
| The same, 44% full | `--host-memory-gib 2048` | **50 s**, in one run | All 20,010 fit. A restart takes 1 ms of the leader's thread, which completes about 800 a second from 22 s on, so only the first 6,000 meet the goal. |

The stub runs kept their data in a tmpfs, without TLS. The last row ran at a load average of 50, and the one before it under `nice -n -10`. At normal priority and a load average above 100, an earlier controller lacked CPU time, and [missed the goal](decisions/zones-and-restarts.md).

## Cost by fleet size

**Simulated** with [`scale_simulation --hosts N`](../docs/internals/scaling.md#simulated-fleets), and about 140 KiB dirty per draining VM. The larger run takes 36 CPU minutes and 38 GiB.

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

With `--hosts 400 --storage-shards 1` and 5 TiB dirty, 2,560 VMs drained in 146 s, 1.11 times the floor, with a p99 pause of 11 ms. The busiest server wrote 8% more than the mean,
which is most of the excess. That run had two commits in each pause, and no windows.

## Flow-control windows

Simulated, with 40 hosts that write 256 KiB records to 3 servers of 200 MiB/s (`storage_simulation_test --gtest_filter='FlushStormTest.*'`):

| | With windows | Without |
|---|---|---|
| Device bandwidth used for payload | 98% | saturated |
| Slowest host's throughput, relative to the mean | 0.97 | 0.77 |
| Guest and switchover appends, p99 | 2.7 ms | 2.7 ms |
| Writeback appends, p99 | 66 ms | 1,040 ms |

## Commits

The commits that last changed the rows of each section's tables, oldest first. The measured build is no later than its row's commit. The linked entries name some builds exactly.

| Section | Commits |
|---|---|
| Debian guests, compared with Ceph RBD | `8500789a`, `e6cd467a` |
| Compressible RAM on a slow link | `028e73bb` |
| An adopted libvirt domain | `8500789a` |
| RAM, compared with plain QEMU | `8500789a`, `028e73bb` |
| Busy guests | `9188e41e` |
| virsh migrate, compared with a shared file | `8500789a` |
| Live migrations under Nova | `98532f14` |
| Linux guests beside a flush storm | `8500789a` |
| The flush storm | `8500789a` |
| A wave on separate machines | `a4cb832a` |
| Drain scheduling | `8500789a`, `09cad733` |
| Random fleets | `8500789a` |
| Large servers | `8500789a` |
| An aged pool | `8500789a` |
| Repair | `8500789a` |
| The data path, compared with Ceph RBD | `8500789a`, `0f962792` |
| Disk operations | `8500789a`, `96abd9b2`, `c3c0005d`, `0cbf0061` |
| Limits and sharing | `c5125ad0` |
| Daemon restarts | `7922b604`, `83e00243` |
| The cache region | `848e6074`, `83e00243` |
| Virtual hosts | `9188e41e` |
| The controller | `bd6fb351` |
| A rollout of a cell | `af7a9d7e` |
| The loss of a zone | `d64b66d0`, `1c620f15`, `bd6fb351` |
| Cost by fleet size | `9188e41e` |
| Flow-control windows | Moved from `docs/internals/flow-control.md` as of `09b89828` |
