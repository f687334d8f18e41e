# Slowing a guest that outruns writeback

## Problem

The pause is short only if little is dirty when it starts. A guest that writes faster than its share of storage
must be slowed, without a stall over 100 ms. All figures are simulated (`tests/unit/cache/throttle_test.cc`):
a closed-loop writer, an initial backlog of 2 s of storage bandwidth, and a 1 ms commit.

## Options

**A falling dirty limit** blocks writers until a commit frees space. At 1 MiB/s, commits of 128 KiB records are
125 ms apart, so the stall follows from the record size. Not built.

**Pacing** spaces writes at a multiple of the measured writeback rate, whenever commits arrive. In the same
case the longest write takes 7.9 ms. The rate is measured over the time in which writeback is active, so an
idle period does not lower it. Rewriting a dirty block is not charged.

The multiple above the target trades guest throughput for drain time. Each cell is the time to converge and the
longest write:

| Write size x depth, storage rate | 0.25 | 0.5 (chosen) | 0.75 | Throughput once converged, at 0.5 |
|---|---|---|---|---|
| 4 KiB x 1, 16 MiB/s | 2.8 s, 4 ms | 4.2 s, 2 ms | 8.4 s, 1 ms | 83% of the storage rate |
| 4 KiB x 32, 16 MiB/s | 2.8 s, 41 ms | 4.2 s, 24 ms | 8.4 s, 19 ms | 83% |
| 4 KiB x 1, 1 MiB/s | 2.8 s, 16 ms | 4.3 s, 8 ms | 9.0 s, 5 ms | 98% |
| 128 KiB x 4, 16 MiB/s | 3.6 s, 80 ms | 4.2 s, 69 ms | 8.4 s, 47 ms | 84% |
| 1 MiB x 1, 32 MiB/s | 3.6 s, 80 ms | 4.2 s, 68 ms | 8.3 s, 46 ms | 91% |
| 1 MiB x 4, 16 MiB/s | 11.7 s, 640 ms | 13.2 s, 527 ms | 21.7 s, 351 ms | 92% |

With 0.5, the fastest guest keeps half of its share and takes twice as long as an idle one.

The last row cannot meet 100 ms under any policy: 4 MiB outstanding at 16 MiB/s is 250 ms. With a fixed 80 ms
limit on the delay it had not converged after 120 s, so the limit doubles after each second without progress.

## Wrong guesses

- The first version did not pace until a rate had been measured. The writer filled the cache before the first
  commit, and rows 2 to 5 took 12-53 s. Pacing now assumes 4 MiB/s until then.
- The last write before convergence was charged at the convergence rate, which delayed a slow writer by 80 ms.

## Delaying the reply instead of the write

`disk transfer` under fio with 32 outstanding writes of 1 MiB paused for 84 to 173 ms. The throttled writes waited outside the cache,
so the admission saw little dirty data, and all 32 MiB were flushed inside the pause. Counting them in the estimate was not built: a
closed-loop writer always has them outstanding, so it would never be admitted.

A write now enters the cache at once, and its reply is paced. When the guest stops, its outstanding writes are already committed.
Six transfers each, in alternating groups of three, with other changes between the two builds:

| | Pause, ms |
|---|---|
| Delayed writes | 173, 84, 94, 130, 102, 150 |
| Delayed replies | 7.6, 8.0, 7.8, 7.6, 8.0, 7.1 |

Replies are paced below the target too. Otherwise all of them would leave together, and 32 MiB of new writes would follow. The six
simulated workloads above converge in 4.2 to 4.6 s and 13.7 s, with the same longest writes.

## One pacer, which bounds the time between replies

The dirty limiter and the convergence throttle each had a pacer, with 16 constants together. The limit on a request's delay
was the wrong bound: it did not slow a guest with a deep queue until it had doubled for seconds, and then it bounded nothing.
A guest is stalled when *no* request completes, so `WriteThrottle` limits the time between two replies to 80 ms. It serves both
purposes with 3 constants. Only after 10 s without progress may replies be further apart, for a disk on which storage needs
more than 80 ms for one write.

| Write size x depth, storage rate | Time to converge | Longest write | Throughput once converged |
|---|---|---|---|
| 4 KiB x 1, 16 MiB/s | 4.2 s | 9 ms | 76% of the storage rate |
| 4 KiB x 32, 16 MiB/s | 4.2 s | 25 ms | 77% |
| 4 KiB x 1, 1 MiB/s | 3.8 s | 78 ms | 98% |
| 128 KiB x 4, 16 MiB/s | 4.3 s | 68 ms | 84% |
| 1 MiB x 1, 32 MiB/s | 4.3 s | 67 ms | 90% |
| 1 MiB x 4, 16 MiB/s | 13.1 s | 320 ms | 92% |
| 1 MiB x 64, 32 MiB/s | 8.4 s | 4.2 s | 90% |

The longest writes of the last two rows are the guest's own queue, which keeps moving. Small writers lose 6 to 7 points of throughput
while they wait for admission.

This change alone did not help two writers of 1 MiB that share a 40 MiB/s link. In one simulated run the drain went from 43.9 to
38.2 s, and the longest stall from 307 to 340 ms: the host sent all three copies itself, so one write took storage longer than 80 ms.
