# Polling before sleeping

Waking a thread on an idle virtual CPU takes about 45 µs and costs the waker an interprocessor interrupt. Those interrupts were
19% of a host shard's time in random reads and 30% in flushes. A 4 KiB write and flush has about eight wake-ups in a row.

## Options

One disk, one run of 1 s each on an idle 32-core virtual machine. A loop polled while most of its last 8 waits had been short.

| Polling | Write + flush, ms | Cold read at depth 1, ms | Cold reads at depth 32, kIOPS | Storage CPU per flush, ms |
|---|---|---|---|---|
| None | 0.91 | 0.36 | 49 | 0.83 |
| 50 µs, with `sched_yield` | 0.83 | 0.38 | 45 | 0.76 |
| 200 µs, spinning | 0.66 | 0.25 | 61 | 1.9 |
| **200 µs, with `sched_yield`** | 0.60 | 0.22 | 76 | 1.8 |
| 1 ms, with `sched_yield` | 0.67 | 0.22 | 58 | 2.3 |

Later runs of the chosen setting gave 51-64 kIOPS, so the 76 was a good run. An earlier attempt (the commit "Add --busy-poll") had
gained only 8%. The guess for why yielding helps is that this kernel packs threads onto few CPUs, so that a spinning thread
delays the one it waits for.

## When not to poll

| Problem | Evidence | Rule |
|---|---|---|
| The few short waits of each request started polling | 80 lightly loaded hosts in a drain used 112 CPU s instead of 80, for the same pause (p99 9.7 and 8.7 ms) | The mean of 64 waits must be short. The long gaps between requests dominate it. |
| Bulk transfers polled | 30% of a storage shard's and 52% of a host shard's time in sequential reads of fragmented disks | No polling for 2 ms after a transfer of 64 KiB |
| A thread that has yielded does not preempt others as a woken one does | Reasoning only | A yield of over 200 µs suspends polling for 100 times as long |

The cost that remains is that one guest with back-to-back small requests keeps its host shard and up to three storage shards
busy. Polling is also up to half of the CPU time of a host shard whose guests are throttled by storage. `--busy-poll 0s` turns it off.

## The default

On separate machines, a wave paused for 37 / 73 ms (p50 / p99) without polling and 40 / 80 ms with it, which is less than the spread of
identical waves. On one idle machine at `ebe74f1`, a 4 KiB write and flush took 1.06, 0.83 and 0.81 ms without polling, and
0.68, 0.73 and 0.50 ms with it. The default therefore stays at 200 µs.
