# Data path tuning

[The manual](../docs/data-path.md) has the method and the current figures. Each comparison here is **one** 3 s run per side.
Identical runs differ by up to 50%, so none of them is conclusive.

## Rooflines

| Row | Limit | Reached with TLS |
|---|---|---|
| Sequential writeback | Device / 3 = 1,096 MiB/s | 39% |
| Scattered writeback | That / 4 KiB / amplification 1.33 = 211 kIOPS, ignoring the collector's reads | 33% |
| Write + flush | Sync 0.13 ms + 3 socket round trips of 0.09 ms = 0.40 ms | 0.81 ms |
| Cold random read, 8 disks | Device, 145 kIOPS, which is itself only about 3x Ceph | 75% |
| Cold sequential read, 8 disks | Device, 4,347 MiB/s | 37% |

One disk is limited by its host shard. In a profile of sequential writes with TLS, that shard spent about 40% of its time in
the kernel, 30% in libcrypto and 15% in `memmove`. For cold random reads the guess was RocksDB seeks; the profile gave RocksDB about
10% of a storage shard, while the host shard was saturated, half of it in the kernel.

## Changes

| Change | Without | With | Kept |
|---|---|---|---|
| Large buffers from a region of huge pages: sequential writeback, MiB/s | 486 | 704 | yes |
| The same, storage CPU, s/GiB | 6.6 | 5.5 | |
| The same effect in fio alone, two runs on a loaded machine, MiB/s | 700, 1,008 | 1,350, 1,626 | |
| Receive payloads aligned, which removes one copy | | not isolated | yes |
| Choose log IDs that balance storage shards | | not isolated | yes |
| Reserve JSON objects: `vm list`, under different loads | 2-3 s | 0.4 s | yes |
| Poll for 200 µs before sleeping: write + flush, ms | 0.86 | 0.79 | no |
| Overlap lookups and copies in the collector, pool 80% full: kIOPS | 22.0 | 24.9 | no |
| The same, another disk's flush p99, ms | 9.5 | 34 | |
| 1 MiB send buffer on NBD sockets: sequential read, MiB/s | 524 | 536 | no |
| 8 MiB gRPC lookahead: import, MiB/s | 218 | 182 | no |
| At most 4 MiB of hedged reads: fragmented sequential read, MiB/s | 118 | 126 | no |

The history has the commits "Add --busy-poll", "Overlap index lookups with copying in garbage collection" and "Bound the
concurrent hedges of slow reads". Preloading tcmalloc or mimalloc gave 36 and 32 kIOPS of cold random reads, against 32-37 with glibc.

Intel's multi-buffer library encrypts 13 GB/s here and OpenSSL 3.0 3.1 GB/s. Using it would need our own OpenSSL provider, which was not built.

## Open

- The 704 MiB/s was measured before the commit "Keep bulk data out of the way of urgent commits", and 391-511 after it, on another
  VM. Whether that commit is the cause was not tested.
- Eight sequential readers of fragmented disks are together slower than one. Hedged reads were the guess, and it was wrong.
- A disk under 32 GiB still has one log. More logs would not help while its host shard is the limit.
