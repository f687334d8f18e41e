# Data path tuning

[The manual](../earlier-figures.md#the-data-path-compared-with-ceph-rbd) has the method and the current figures. [TLS](tls-record-layer.md) and
[polling](busy-polling.md) have their own entries. The figures here are single runs of 1-3 s with TLS unless several are listed.
Identical runs differ by up to 30%, and the device itself by as much between days, so a profile decided the close cases.

## Rooflines

The device read 3,128 MiB/s and 115 kIOPS, and wrote about 2,700 MiB/s. It holds all three replicas.

| Row | Limit | Reached |
|---|---|---|
| Cold sequential read, 8 disks | The device | 2,280-2,690 MiB/s |
| The same after random overwrites | The device's IOPS: 450 MiB/s, and more where neighbors share a request | 410-510 MiB/s |
| Cold random read, 8 disks | The device | 111-120 kIOPS |
| Cold sequential read, 1 disk | One host shard: receive, decrypt, checksum and cache at about 0.55 s/GiB | 1,440-1,900 MiB/s |
| Sequential writeback, 1 disk | One host shard, which encrypts each byte three times | 490-520 MiB/s |
| Scattered writeback, half full | 1.4 writes and an estimated 1.3 reads per byte and replica: 92 kIOPS | 58-72 kIOPS; 124-150 until the collector copies |
| Write + flush | Sync 0.13 ms + 3 socket round trips of 0.09 ms = 0.40 ms | 0.42-0.56 ms |
| Cache hit, 1 connection | fio, whose thread is saturated before the shard | 104-152 kIOPS |

A VM's shard is a hash of its ID. Eight disks on eight shards therefore put three on one shard, which then limits a run.

## Changes

| Change | Without | With |
|---|---|---|
| Large buffers from a region of huge pages: sequential writeback, MiB/s | 486 | 704 |
| tcmalloc: host CPU for cold random reads, s/GiB (mimalloc: 5.0) | 5.2 | 4.1 |
| The same, sequential read of 1 disk, MiB/s (mimalloc: 1,077, 886) | 919, 949 | 1,210, 1,174 |
| No BBR on loopback: storage CPU for sequential reads, s/GiB | 1.10, 1.11 | 0.77, 0.83 |
| 1 MiB send buffer on NBD sockets: sequential read of 1 disk, MiB/s | 1,272, 1,444 | 1,526, 1,269 |
| Large sends of a busy shard on a kernel thread: the same | 1,526, 1,269 | 1,775, 1,605 |
| The same, CPU of host and storage, s/GiB | 1.58, 1.72 | 2.11, 2.23 |
| Cache blocks in huge pages: first touch, s/GiB, in a microbenchmark | 0.50 | 0.08-1.84 |
| A miss is answered from its fill without a copy | | not isolated |
| Reserve JSON objects: `vm list`, under different loads | 2-3 s | 0.4 s |

- BBR was this machine's default. Its pacing timers were 10% of a sending shard. The comparison used CUBIC; the code selects Reno,
  which every kernel permits. Connections between machines keep the system's algorithm.
- Offloaded sends cost more CPU time in total, so only a shard that is over half busy uses them.
- The first access to a huge page that the hypervisor has not backed yet took 4-8 ms, and was 36% of the storage shards' time in
  one profile. Another thread therefore faults pages in ahead of their use. The cache's first page was left out at first, and the first guests on an empty
  host paused for 11 to 18 ms in two runs of `dirty-sweep`. With that page faulted in at the start, they paused for at most 2.5 ms in one run.
- Regions at first started with 2 MiB of small pages, to keep idle shards small. Without that prefix, the first and second pass of
  sequential writeback on 8 disks rose from 422/528 and 480/541 to 659/739 and 577/754 MiB/s, alternating. A bulk region of
  256 MiB gained no more.
- tcmalloc's thread caches cost a host 6-8 MiB. An earlier comparison of allocators had shown no gain in IOPS.

## Sequential reads of fragmented disks

After random overwrites, eight readers together got 109-126 MiB/s, less than one. There were two causes, and the first hid the second.

| State | MiB/s | Evidence |
|---|---|---|
| Each read had 32 device requests in flight | 109 | Thousands of requests exhausted the device's 256 tags. io_uring then blocked a kernel thread for each: 131 threads a server, 43 CPU s/GiB. |
| Hedges limited, by itself | 126 | So hedging was taken for a wrong guess. |
| 16 scattered requests for each shard | 244-333; 513 when repeated | The servers read 1.92 times what the guests did, until the hosts' average latency had adapted. |
| Also a budget for hedges | 412; 491 when repeated | 1.06 times |

Nothing defragments a disk. Rewriting a range after a fragmented read would help only later reads, of one replica.

## A pool that is 80% full

Collection keeps 7% free, so the segments are 86% live on average. For uniformly random writes, the usual estimate of 1 / (2 (1 - 0.86))
gives an amplification of 3.6, before batch headers and the unused ends of segments, which are large in the benchmark's 5 MiB
segments. The final code measures 4.7 and 17 kIOPS, which is worse than the earlier 3.7 and 22 kIOPS. The guess is that the earlier
code consumed its reserve (see below); that was not isolated. Another disk's flush p99 is 7.7 ms, against 9.5 ms.

The collector spent 35% of its time reading data, 31% waiting for writes, 14% reading headers, 10% in checkpoints and 4% in lookups.
That suggested concurrency, but it was waiting for a device that it had saturated.

| Attempt | Without | With |
|---|---|---|
| Overlap lookups and copies: kIOPS; another disk's flush p99 in ms | 22.0; 9.5 | 24.9; 34 |
| Relocate four segments at once (ef93daf): kIOPS | 27.4 | 25.7 |
| The same, half full | 65, 72 | 64, 72 |
| The same, half full with one disk, which does not saturate the device | 29, 32, 29 | 38, 38, 33 |
| Records of at most 1/16 of a segment on low space: amplification | 4.7 | 4.9 |

Concurrent relocation does help one disk, but it failed the test of the reserve and was left out.

Two runs with concurrent relocation failed with ENOSPC. A simulation showed that the serial collector had the defect too: the free space only ever
shrank. Each pass took the current free space as its baseline, and so forgot how far appends had overshot. And when large records
left the ends of segments unused, a pass counted as useless, which lifted the throttle. With both fixed, the simulated minimum rose from
4.7% to 5.7% (the pool is full at 4%), and the amplification fell from 3.1 to 2.8.

The second failure came after that fix, in sequential writes to fragmented disks. It was not reproduced, in the simulation or
with real processes, so its cause is unproven. The trace did show that a 5 MiB segment held only four records of 1 MiB with their
headers, so that all new data was copied again. Small segments now have room for the headers, and the same rows then passed twice.

## Other failed attempts

| Attempt | Without | With |
|---|---|---|
| 8 MiB gRPC lookahead: import, MiB/s | 218 | 182 |

Import later reached 378 and 416 MiB/s with no change of its own. The controller's one shard limits it.

## Open

- RocksDB's skip list and seeks are over half of the storage CPU time of scattered writes. A checkpoint looks up every entry that it replaces.
- While the collector saturates the device, another disk's flush p99 is 8-44 ms. The collector's reads do not yield to urgent commits.
  It was 154 ms in a run in which the writers flushed too; their first 8 MiB have the same class as the other disk's flush.
- One VM is limited by one host shard, so more logs for a small disk would not help.
