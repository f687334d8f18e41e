# The CPU time of a cache miss

**Goal.** Half of the CPU time for a 4 KiB miss, over host and storage. **It is missed:** the gain is about 20% at a queue depth of 32, and 5%, within the noise, at 1.

`benchmarks/measure_miss_cpu.py` reads each block of a 128 MiB disk once in random order, with TLS, one shard for each daemon and no polling. The machine was
a busy VM with 32 cores, and the variants alternated. Cells are the range of three runs in µs, at a depth of 32.

| Variant | Host | Storage | Total |
|---|---|---|---|
| Each read chooses its replica | 16-19 | 32-34 | 48-51 |
| **128 KiB of consecutive reads choose the same one** | 16-17 | 22-23 | 39 |
| A loop with 4 or more device reads pending waits up to 50 µs for half of them | 18-20 | 32-41 | 50-61 |
| Both | 14-17 | 22-26 | 36-43 |
| Both, with 256 KiB and 150 µs | 15-19 | 24-28 | 39-47 |

Each of three servers had woken for a third of the host's batch, with its own receive, doorbell and send. Waiting for completions gained nothing, and would add latency.

## What limits it

`perf record -g` of the first variant:

| Share of the process | Host | Storage |
|---|---|---|
| Kernel | 49% | 49% |
| Of that: wake-ups and context switches; the device's doorbell | 20%; none | 13%; 8% |
| Index lookup, with the creation of RocksDB's iterator | | 14% |
| TLS and checksums | 5% | 6% |
| Allocation | 4% | 5% |
| The rest, in which no function has over 4% | 42% | 26% |

The kernel alone took the half that the goal allows. A miss at depth 1 takes over 200 µs on this machine, because it has three wake-ups for itself, which are expensive in a VM.
Reusing the iterator would save an **estimated** 2 µs, but pins the index's memtables and deleted files, and was not built. Halving the time needs a path without the kernel's TCP and block layers.
