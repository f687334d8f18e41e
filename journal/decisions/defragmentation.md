# Defragmentation

**Problem.** A randomly overwritten disk was read 6 to 50 times slower than a fresh one. Garbage collection cannot restore locality,
because it works on one segment, and a chunk's neighbors are in all the others.

**Choice.** A separate task rewrites 1 MiB chunks in offset order. Its trigger is the read cost, so a write causes at most its blocks and
16 KiB of rewriting. Index entries keep their sequences, which catch-up needs, so reads merge contiguous entries instead.

**Result.** [Reads](../earlier-figures.md#sequential-reads) return to 0.69 to 1.03 of a fresh disk's rate, at a write amplification of 1.4 to 1.9.
A read immediately after the writes gains nothing: with 512-byte writes it is 19 times slower, and was 33 and 77 times slower on a loaded machine.

## Reading at once after 512-byte writes

A disk of 256 MiB is overwritten twice with 512-byte writes, and read at once. The goal was a tenth of a fresh disk's rate. A read of 1 MiB takes 1,100 device
requests, so a tenth of 1,000 MiB/s needs 110,000 a second, which is all that the device gives fio. Defragmentation cannot get ahead either: it makes the same
reads, and updates one index entry for each sector.

The experiment was a cache of aligned units of the data log, because a record's next sectors belong to the following MiBs. One run each, on a shared machine whose load
fell from 100 to 34:

| Unit, cache of a shard | Defragmenter | Hits | Aged, fresh MiB/s | Slower by |
|---|---|---|---|---|
| None | On | | 20, 660 | 33 |
| None | Off | | 26, 652 | 25 |
| 4 KiB, 64 MiB | On | 39% | 27, 689 | 25 |
| 16 KiB, 64 MiB | On | 51% | 43, 1,262 | 29 |
| 16 KiB, 256 MiB | On | 51% | 45, 993 | 22 |
| 16 KiB, 64 MiB | Off | 61% | 62, 1,054 | 17 |
| 64 KiB, 1 GiB | Off | 86% | 94, 1,095 | 11 |

Even a cache larger than the disk misses the goal, and a larger disk would have fewer hits, so it was dropped. On an idle machine the read is 21 times slower.
Not tried: a host that orders a flush's blocks by offset across records, and one index entry with a sequence for each sector.

## Yielding to writes

Garbage collection and defragmentation were meant to have 1/64 of a saturated device. The hosts' windows keep a shard's queue almost empty, and each shard has its own
shares, so they took up to half. They now sleep between steps while any shard's writes are delayed. On an aged pool with devices of 128 MiB/s, a sequential writer had
51 to 58 MiB/s before, and 79 to 98 MiB/s afterwards, until space was low.

Waiting for a device without any writeback was rejected, because a server always has some.
