# Where the time of a wave goes

One wave of `scenarios/kiwara.toml` (400 hosts, 12,000 VMs; 40 hosts with 2,560 VMs drain) took 55.4 to 64.6 s at commit
`96a3fd9b`, 1.7 to 2.0 times the limit. The long tail is at most 1 s. Migrations wait for writeback to storage.

    scripts/build.sh
    /usr/bin/python3 benchmarks/storm/profile_wave.py scenarios/kiwara.toml --program build/bin/handoff

**Scaled down:** one machine with 32 AMD EPYC cores and one disk, and loopback instead of a network. There are 8 storage
servers instead of 40, each capped at 60 MiB/s. A VM has 2 MiB of dirty data instead of 2 GiB. No RAM is transferred: the
pre-copy is set to 1 s. VMs outside the wave make 2 requests a second instead of 12.

Every run passed, with 2,560 completed migrations in 2,560 attempts and no violation. Rows marked * are inferred.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **Drain time, s** | 55.4 | 60.0 | 64.6 |
| Limit, s: 3 replicas x 5,233 MiB dirty / (8 x 60 MiB/s) | 32.7 | 32.7 | 32.7 |
| Drain time over the limit | 1.69 | 1.83 | 1.98 |
| **Hosts that finished a phase for all VMs: 50% / 90% / last, s** | | | |
| prepare | 48.3 / 51.9 / 54.4 | 54.8 / 56.8 / 58.8 | 56.6 / 60.1 / 62.1 |
| converge | 52.4 / 54.4 / 55.4 | 58.4 / 59.8 / 60.0 | 62.8 / 64.4 / 64.6 |
| admit, release, acquire and commit (equal to 0.1 s) | 52.4 / 54.4 / 55.4 | 58.4 / 59.8 / 60.0 | 62.9 / 64.4 / 64.6 |
| Long tail, s | 1.0 | 0.2 | 0.2 |
| **One migration: p50 / p99, ms** | | | |
| prepare | 8.2 / 15.4 | 7.9 / 13.8 | 8.7 / 15.8 |
| converge | 5,781 / 19,505 | 6,237 / 22,701 | 7,293 / 20,788 |
| admit | 7.3 / 37.0 | 7.8 / 140.2 | 9.4 / 141.1 |
| release | 0.0 / 0.2 | 0.0 / 0.4 | 0.0 / 0.4 |
| acquire | 0.0 / 0.2 | 0.0 / 0.2 | 0.0 / 0.3 |
| commit | 6.2 / 18.8 | 6.8 / 21.8 | 8.2 / 25.8 |
| Pause that the guest measured | 6.0 / 18.4 | 6.5 / 22.1 | 7.9 / 26.7 |
| **Until 90% of the hosts had finished** | | | |
| Computing: a source host, % of a core, user + kernel | 5.0 + 3.7 | 4.9 + 3.8 | 5.1 + 3.7 |
| Computing: a storage server, likewise | 38 + 35 | 37 + 34 | 38 + 34 |
| Computing: controller / etcd / another host, % of a core | 39 / 19 / 1.0 | 37 / 18 / 1.0 | 38 / 17 / 1.0 |
| Computing: busy cores of 32 | 15.1 | 14.9 | 15.3 |
| Sending: loopback, MiB/s (its time is part of the kernel time) | 538 | 503 | 482 |
| Disk: storage writes, MiB/s (share of the caps) | 393 (82%) | 367 (76%) | 352 (73%) |
| Disk: share of the time with a request on the machine's disk | 92% | 95% | 95% |
| Writeback / guest writes, MiB/s | 123 / 121 | 116 / 122 | 112 / 122 |
| Waiting*: a source host off the CPU, for writeback | 91% | 91% | 91% |
| **The last hosts** (every listed host had 64 migrations and 131 MiB dirty) | | | |
| The last four | 30, 20, 0, 27 | 19, 5, 23, 8 | 36, 15, 16, 8 |
| End of the first host, s | 43.9 | 55.5 | 54.7 |
| Start of the last host's last migration, s | 54.4 | 58.8 | 59.5 |
| **Between the limit and the result** | | | |
| Storage writes beyond 3 x the initial dirty bytes*, s at the caps | 13 | 13 | 15 |
| Devices below their caps*, s | 10 | 14 | 17 |

The hosts' phase times are each migration's end time minus its later phases. Waiting is the remainder after CPU time. Its
cause is inferred from `converge`, which is over 99% of the sum of the phases' medians. Sending was measured in bytes, not in
time. The last two rows extend the mean write rate to the whole drain.

## Why the last hosts were last

They had no more work, no fault and no slower machine, and only one host is among the last four twice. The last host's last migration
started 1 to 5 s before the end. The inference is that they waited for their share of the same storage servers.

## What stands between the result and the limit

- Storage received about 1.4 times the bytes that the limit counts. The limit ignores the guests' writes during the drain and
  the storage format's overhead. These runs do not separate the two.
- The devices ran at 73 to 82% of their caps. All 8 servers and etcd share one disk, which was busy for 92 to 95% of the time,
  and the drain time follows its throughput (420, 395 and 374 MiB/s). That suggests that this disk is the bottleneck, but a
  busy share does not prove that a device with parallel queues is saturated.

Only separate machines can show whether the drain fills the caps when each server has its own disk, and what a real network
and the transfer of RAM add to the drain and the pause.

## Comparison with 0.2.0 (`1200ce2`)

The runs alternated on the same machine, 0.2.0 first. Those of 0.2.0 also passed.

| Runs 1, 2, 3 (median) | `1200ce2` | `96a3fd9b` |
|---|---|---|
| Drain time, s | 64.3, 55.1, 64.3 (64.3) | 55.4, 60.0, 64.6 (60.0) |
| Pause p50, ms | 7.6, 6.1, 6.9 (6.9) | 6.0, 6.5, 7.9 (6.5) |
| Pause p99, ms | 18.0, 26.3, 21.8 (21.8) | 18.4, 22.1, 26.7 (22.1) |
| Longest pause, ms | 32.3, 76.7, 160.1 (76.7) | 48.1, 128.2, 92.5 (92.5) |
| Longest stall of a migrating guest, ms | 353, 161, 198 (198) | 82, 300, 161 (161) |
| Controller, % of a core | 33, 34, 33 (33) | 39, 37, 38 (38) |

The medians of the drain time and the pause lie inside the ranges of 0.2.0, so three runs show no change. The controller uses
about 15% more CPU. The machine is virtual, and lost more CPU time to its hypervisor in the runs of 0.2.0 (0.19 to 0.60 cores,
against 0.02 to 0.17).

The nodes of `96a3fd9b` were `physical`, the default of a scenario. The pause on `virtual` was not measured.
