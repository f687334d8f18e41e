# Cache memory: sharing between shards, index and eviction

## Problem

A host's event loops must share one capacity, one dirty budget and one base layer, with no lock on every I/O.
Metadata may take 3% of the cache. A scan must not evict the scanning disk's hot set or another disk's.

## Sharing

| Option | Assessment |
|---|---|
| Split the capacity by shard | Rejected without building: on 8 shards, one VM could use 1/8 of the cache. |
| Give each base chunk a home shard, reached by message | Rejected without building: most base hits would cost two thread wakeups and wait behind the other loop's work. |
| 31 lock stripes of 256 KiB chunks for the base layer; overlay blocks private to a shard | Built. An uncontended base hit costs 259, 422 and 419 ns, against 216, 246 and 273 ns for an overlay hit. Contention was not measured. |

Shards exchange free blocks and dirty counts in batches of at most 32. A shard that finds the largest disk on
another shard allocates from the free reserve and asks that shard to refill it.

A host that has run for a day has a full cache, and warming may evict nothing, so without a reserve it would
never happen. Eviction therefore keeps 1/16 of the capacity free. The fraction is a guess, not tuned.

## Index

A B-tree for each disk serves range operations (discard, delta, block status) and never rehashes. The cost is
CPU cache misses: over 1 GiB a hit takes 1814, 2040 and 2346 ns, where the copy alone takes 821, 1069 and
1016 ns. A hash table or huge pages could recover at most half; neither was tried.

Heap use beyond 1 GiB of data is 2.15% for overlay blocks, 1.76% for base blocks, and 2.36% with a hole after
every block. Closing a disk with 1 GiB cached takes 9-12 µs, because its table is freed in the background.

## Eviction

`cache_benchmark` runs both policies on one synthetic trace: 262,144 blocks, a cache of 1/16 of them, and a
fraction of single-use scan reads. These are hit ratios of the Zipf reads; three fresh seeds differ by at most
0.003.

| Zipf exponent | Scan fraction | S3-FIFO | LRU |
|---|---|---|---|
| 0.8 | 0 | 0.506 | 0.409 |
| 0.8 | 0.5 | 0.502 | 0.309 |
| 0.8 | 0.9 | 0.347 | 0.174 |
| 1.0 | 0 | 0.768 | 0.711 |
| 1.0 | 0.5 | 0.754 | 0.606 |
| 1.0 | 0.9 | 0.631 | 0.461 |

S3-FIFO wins every row, and its read counter also orders the hot set for warming. A trace whose hot set moves,
which favours LRU, was not measured.

Evicting from the largest disk gives max-min fairness. Its cost is that an idle disk keeps its equal share.
