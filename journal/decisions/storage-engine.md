# Storage engine

The engine must commit with one sync, take 100k scattered 4 KiB extents a second per server, and never turn damage into wrong data.
[The manual](../../docs/internals/storage-format.md) has the result and its current figures. Apart from the first table, everything here was measured
on a 32-core VM that other builds kept at a load average of 19-49, so differences below a factor of 2 are not significant.

## What a sync costs

`O_DIRECT` writes on ext4 without a journal, on a virtio disk without FUA, at a load average of 2. The variants alternated every
20 writes. Times are p50 / p99 in ms.

| File | 8 KiB, `fdatasync` | 8 KiB, `O_DSYNC` | 1 MiB, `fdatasync` | 1 MiB, `O_DSYNC` |
|---|---|---|---|---|
| Extended by each write | 0.28 / 0.44 | 0.22 / 0.44 | 0.75 / 1.12 | 0.53 / 0.92 |
| Fallocated | 0.21 / 0.32 | 0.21 / 0.42 | 0.51 / 0.70 | 0.54 / 0.68 |
| Already written | 0.13 / 0.32 | 0.13 / 0.34 | 0.44 / 0.71 | 0.45 / 0.82 |

`O_DSYNC` gains nothing on allocated files here, so the engine uses write and `fdatasync`; a device with FUA may differ. Written extents
save 0.08 ms a commit, so released segments are recycled. New segments are only fallocated: filling them with zeros would write every
byte twice while a pool grows.

## Index

Entries are disjoint extents keyed by end offset. Fixed-size chunks would allow point lookups, but a TiB discard would need a second
structure; that variant was not built. The event loop writes blindly into a delta. The checkpoint reads the old entries on a worker,
which also yields exact live bytes for each segment. Checksums are in the entry, so a 4 KiB read is one device read.

The price is the RocksDB seek. It is about 70% of the event loop's time in the random read benchmark, which reaches 23-29k reads a second
on one shard against fio's 69-88k. It is the first thing to replace if cold reads must be faster. An index larger than the page cache
has not been measured, and neither has memory at a TiB.

Six runs of scattered writes reached 85-129k extents a second on one shard at a load average of 23-27, and 31-104k at 34-49 with the
final batch sizing below. The two causes were not separated.

## Finding live data

| Method | Pool 80% live: MiB/s of user writes | CPU s/GiB |
|---|---|---|
| Scan the whole index for each pass | 29-42 | 29-42 |
| Read the victim's operations and look up each extent | 36-76 | 10-32 |

The scan (commit "Add the log-structured storage engine") came first because it needs no readable batch headers. The guess was that
large passes would amortize it. They cannot: a pass is limited by free space, so it examined about 100 entries for each relocated
extent, and the profile was dominated by RocksDB iteration. The two rows are not strictly comparable, because the second had a longer
warm-up and an amplification of 3.0 instead of 3.5-4.4. Lookups were chosen because their cost does not depend on the size of the index.

Collection still runs lookup, read and checkpoint largely one after another, and limits uniformly random overwrites of a pool that is 80% live
to 7-10k extents a second per shard. Overlapping those steps, and a separate segment for relocated data, have not been tried.

## Batch size

Measured in the simulated flush storm (200 MiB/s, 2 shards).

| Rule | Slowest host's share | Urgent p99 |
|---|---|---|
| Start at 1 MiB, change by 1/16 per batch | | 10-20 ms for the first 0.3 s |
| Start at 256 KiB, halve at once; sync cost is the average of small batches | 0.74 | 8.9 ms |
| Sync cost is a slowly rising minimum | 0.99 | 6.5 ms |

The average included the wait behind the other shard, whose batches then grew. The minimum had its own defect: when syncs became slow
under large records, no small batch measured that, and 200 records took 201 syncs. Counting every batch at the minimum size did not
help (201 syncs, 8.5 ms). Raising the estimate from the sync time of single-record batches gave under 50 syncs and kept 6.5 ms.

The engine does not schedule reads. With 8 MiB of reads in flight, a switchover commit took 15-21 ms at p50 on this disk.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| Recovery reported a truncated segment, because a half-merged import counts its bytes twice | Model test, 10 seeds; none of the 12 default ones | Check only that the segment exists |
| On a full file system no checkpoint could be written, so appends waited forever and deletes freed nothing | Directed test | A reserve file, and no throttling while a checkpoint lacks space |
| Overwrites filled a pool that was 67% live: segments released during a pass were credited twice | Directed test | Subtract released victims |
| One writer waited 3.1 s for capacity while others proceeded | Benchmark | Waiters proceed in arrival order: 0.18 s |
| Opening the engine raised the durable counter, which could hide a rollback | Review against the witness rule | Count only syncs with a mutation |
| On low space, which is the steady state of a pool more than half full, collection reclaimed an export's segments, so a long rebuild could not finish | Review | Relocate the export's data too |

The final code passed 792 further seeds of the model test, with 30 crashes each.
