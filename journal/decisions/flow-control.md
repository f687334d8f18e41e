# Windows instead of credits

## Problem

[Credits](credit-pacing.md) measured only the device. With fast devices the queues moved into the links, and windows in the cache, the credit
account and the replica sender interacted without a model. [The manual](../../docs/internals/flow-control.md) describes the replacement.

## Each change

Simulated, seed 1. Drain times of `ForwardingTest` are in units of one copy over one link, for hosts x servers, with forwarding.

| Change | 1 x 3 | 4 x 12 | 6 x 6 (fan-out: 3.01) | Other |
|---|---|---|---|---|
| First version | 2.57 | 3.32 | 6.05 | A 1 MiB record in a 64 KiB window paused for 34 ms on an idle path |
| A window starts at one transfer; oversized transfers raise the budget; the backlog follows the forwarding window | 1.20 | 1.85 | 3.61 | |
| Twice the target for forwarded payloads | 1.17 | 1.59 | 3.41 | |
| The base delay excludes the server's queue; an append without payload ignores the network | 1.15 | 1.59 | 3.55 | Slowest of 40 hosts: 0.59 to 0.97 of the mean |
| Only the slower hop counts | 1.05 | 1.40 | 3.17 | With the single target again: 1.05, 1.58, 3.40 |

`SlowReplicaTest` passes its five cases on seeds 1 to 100 with unchanged limits. With credits, 9 of 32 runs failed.

## Against credits

Simulated random fleets, with the same device model and cache warming. Each cell is credits / windows.

| Seed | Drain over floor | Longest stall of a migrating guest, ms | Bystander read p99 ratio | Flush p99 ratio |
|---|---|---|---|---|
| 100 | 1.39 / 1.30 | 4 / 4 | 4.0 / 2.9 | 1.2 / 1.4 |
| 101 | 1.66 / 1.46 | 3 / 3 | 1.9 / 1.9 | 1.4 / 1.4 |
| 102 | 1.16 / 1.10 | 10 / 10 | 14.5 / 13.7 | 3.8 / 3.3 |
| 103 | 2.31 / 2.11 | 61 / 29 | 2.7 / 2.9 | 1.2 / 1.1 |
| 104 | 2.42 / 2.11 | 94 / 46 | 1.8 / 1.9 | 1.2 / 1.2 |
| 105 | 1.59 / 1.48 | 81 / 77 | 14.4 / 8.2 | 2.0 / 1.6 |
| 106 | 2.09 / 1.85 | 80 / 80 | 1.9 / 1.9 | 2.2 / 2.5 |
| 107 | 1.09 / 1.11 | 14 / 13 | 3.7 / 3.1 | 1.5 / 1.8 |
| 108 | 1.44 / 1.43 | 43 / 10 | 11.4 / 10.4 | 9.1 / 10.8 |
| 109 | 1.10 / 1.10 | 4 / 3 | 3.7 / 3.6 | 2.7 / 2.5 |

On separate machines, 12 sources drained 3.76 GiB to 4 servers. The build with credits also has the earlier log writer, handoff and warming,
so this does not isolate flow control.

| | Drain, s | Pause p50 / p99 / max, ms | Bystander read, flush | Catch-up |
|---|---|---|---|---|
| Credits, two runs | 10.6, 13.7 | 41 / 108 / 161 in the second | 1.9x, 2.6x in the second | Under 2 MB |
| Windows, two runs | 33.9, 21.5 | Not recorded | Not recorded | 1.8 GB, 0.2 GB |
| Windows with a jitter allowance | 32.6 | 16 / 46 / 73 | 1.3x, 2.0x | 1.3 GB |

The servers' counters show 4 to 7 writeback appends waiting inside each shard on average, and one record of about 80 KiB completed every 2 to 3 ms,
which is one sync. So the windows kept the shards busy, and the likely limit is a batch size at its minimum. That is inferred, not tested.
It was the smaller of [several causes](windows-on-separate-machines.md).

## What failed

- **A jitter allowance.** The first guess for that slow drain was that jitter shrinks the windows. Adding twice the base delay to the target,
  taking the lower of two samples and growing by up to a quarter without a queue did not shorten it, and raised the p99 queue of 24 simulated flows
  from under 6.5 ms to 12 ms. Removed.
- **Forwarding flushes of 256 KiB or more.** With two writers of 1 MiB requests on a 40 MiB/s link, the longest simulated stall was 212 to 387 ms in
  four variants, against 189 ms before (admission changed in between), and 261 ms on real processes. Pings queue behind the payload, the replicas
  appear silent, and the fallback sends three more copies. Removed; the runs on separate machines included it.
- **The simulator's clock hid a lost wake-up.** `Window::acquire` read the clock twice, and waited without a timer if the pause ended in between.
