# Staying on RocksDB 7.8.3

**Problem.** Flushed sectors read as zeros on any shard whose index had more than one table file in a level, and one flipped bit made a
rebuild omit data. No test had such an index: a table file holds about 2 million extents. Upstream's fix (PR 11782) says that
compactions can lose data too, so the version itself was in question. Debian 12 has 7.8.3, built with assertions.

## The iterator bug

`MergingIterator::SkipNextDeleted` advances a level past the sentinel key at the end of a file, and drops the child if it is then
invalid, without looking at its status. A block cache miss or a read error in the next file's first block therefore ends that level silently.
Sentinels exist only for range deletions, which the index never writes. With `ignore_range_deletions` a cursor gets none.

**Compactions do not lose data in this version.** `VersionSet::MakeInputIterator` passes no range tombstone iterator to its level iterators,
so they produce no sentinel. The compaction half of the upstream fix is in `compaction_merging_iterator.cc`, which 7.8.3 does not have.
`CompactionFailsAtACorruptFirstBlockAndDropsNoKey` confirms it: the compaction fails, and with the bit restored every key is there.
The first version of that test never failed a compaction, because continuous flushes kept the lowest level from being compacted at all.

## Later release notes

The "Bug Fixes" sections from 7.9 to 11.13 were read for the features that the index uses: one column family, `Put`, `Delete`, write batches,
snapshots, forward iterators with an upper bound, `kBlockCacheTier`, leveled compaction, the deletion collector, and `Resume`.

| Fixed in | Bug | Here |
|---|---|---|
| 8.7 | Iterator status dropped at a file boundary | Bypassed |
| 9.5 | A failed write of a new MANIFEST deletes the valid one | Present in the source, and reachable on a full file system |
| 8.9, 9.6, 11.10 | A crash, duplicate log entries and races in error recovery | `Resume` and automatic recovery ran after `ENOSPC` |
| 7.9, 8.7 | Wrong order or deleted output after a failed concurrent flush | Not reachable: one flush at a time |
| 9.1 | `kBlockCacheTier` returns an empty value on a table cache miss | Not reachable: only `Get` |
| 9.10 | A snapshot at sequence 0 drops keys | Not reachable: it needs an ingested file |
| 8.7 | A write stall ends without a compaction being scheduled | Avoided. By the fix (PR 11764), the race needs a compaction to be picked while another is being installed, so each index runs one at a time. `CompactionTest` checks that; the stall itself was not reproduced |

Error recovery was removed instead of being repaired. The index's file system blocks on `ENOSPC`, so RocksDB never sees it. Every other error
is permanent, and no file is deleted after one. A compaction that has filled the file system waits for 32 MiB, because it would otherwise take
the reserve that was released for a checkpoint.

A newer RocksDB would have to be built from source in every build and shipped in the package, without Debian's security updates. It would also
not have fixed what follows.

## Torn and damaged files

| Recovery mode | Zeros inside the last, unacknowledged record | Lost acknowledged record |
|---|---|---|
| `kTolerateCorruptedTailRecords` | Refused: a healthy server was quarantined after 4 of 152 power cuts | Missed if the file is truncated, or a header is zeroed |
| `kPointInTimeRecovery` | Discarded | Missed |
| The same, with `WriteCounter` | Discarded | Refused |

The first guess was that an older checkpoint is always harmless, since replay either finds all its segments or refuses. That holds only while
every change is also in the data log, and says nothing about a gap followed by later records.

The MANIFEST has the same record format and no recovery mode. With `max_manifest_file_size = 1` every change writes a new file and renames
`CURRENT`, so no valid MANIFEST has a torn tail. A test that damages each file then showed that a MANIFEST cut in half opens, without the table file
that held the first batches. The counter's permanent key 0 detects that.
