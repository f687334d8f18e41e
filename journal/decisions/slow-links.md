# Stalls on slow links

**Problem.** [The fast writers' scenario](fast-writers.md#real-processes) and a quarter of the random fleets had stalls of over 100 ms. A trace of every payload's route and
latency gave the causes. Figures are simulated, one run each, and each row includes those above it.

| Cause | Change | Effect |
|---|---|---|
| 80 to 88% of the bytes that the destinations sent for large flushes were not forwarded. Each path decided by its own last delay, and the servers' flow counts vetoed it during a drain. | A pool estimates its link from all bursts, and forwards if it has no estimate. | Bystander stall, fleets 4000, 4012, 4017: 85, 286, 187 to 41, 87, 106 ms |
| On a source, a flush had a tenth of the link for each connection. | Background traffic waits for its estimated time. | Migrating guest, 4012: 255 to 80 ms |
| After its resume, a fast writer issued several reads of 1 MiB, which ended together. | Large reads start in order on a slow link. | Scenario, seed 2: 100 to 80 ms, measured with the previous row |
| Where the servers' links are the slow ones, forwarding cost more than it saved. | The forwarders' time counts against it. | Bystander, 4013: 60 to 22 ms |
| The admission's latency probe is an empty record with the direct route, so it cancelled the forwarded payloads before it. | An empty record takes the automatic route. | It had caused a pause of 116 ms. |

Two changes came with the first row, and were not measured alone. A converged guest that is still throttled keeps the link until its handoff: the next disk had delayed that
by 5 s. Its writeback also no longer waits for final passes, including its own. The scenario's drain went from 21.3 to 19.3 s, and its longest pause from 78 to 56 ms.

## Fleets that were not used for tuning

Seeds 5000 to 5023 without RAM. Cells are the misses of 24, the median and the worst.

| Figure | Before | After |
|---|---|---|
| Pause p99, ms | 1; 4.4; 25 | 2; 5.5; 30 |
| Stall of a migrating guest, ms | 4; 39; 373 | 1; 37; 307 |
| Stall of a bystander, ms | 5; 32; 160 | 3; 31; 112 |
| Bystander reads; flushes, misses | 18; 10 | 19; 11 |
| Drain over floor | 19; 1.27; 2.13 | 18; 1.28; 2.14 |

The p99 of these fleets is their longest pause. In the four that rose most, the longer part was a server's sync twice, the stop once and the final flush once.

## What failed

- **Two more records of backlog** for a log that forwards changed no drain beyond the noise.
- **0.4 of the queue budget** for forwarded payloads left stalls of 163 to 192 ms where the servers' links are saturated.

## The drain is not limited by its windows

In the fleets 4001, 4005, 4013 and 4018, which take 1.20 to 1.77 times their floor, the busiest server ran at 92% or more of its bandwidth over the whole drain.
The floor assumes an even spread, and a few large disks have none. With fast writers the host's link is full, and 1 MiB every 80 ms takes a third of it.

[The slow drain on separate machines](windows-on-separate-machines.md) was not reproduced with its measured round trip. `scale_simulation --hosts 40 --draining-hosts 20
--draining-vms 40 --servers 6 --backlog 5MiB --link-bandwidth 200MiB --device-bandwidth 1000MiB --unbounded-queues --link-delay-us 700` needs about 10.4 s for the links:

| Jitter in each direction; longest preemption, ms | None | 2; 0 | 1; 10 | 2; 30 | 8; 30 |
|---|---|---|---|---|---|
| Drain, s | 10.9 | 11.2 | 11.2 | 11.2 | 14.7 |

So independent jitter of that size is not the cause, and the windows were left alone. The simulator lacks the CPU cost of each message, which small records raise.

## Real processes

At a load average of about 60 on 32 cores, the scenario's longest stall was 87, 128 and 95 ms, so **one of three runs still missed its limit**. That stall was not traced.
On an idle machine it had been 230, 146 and 144 ms. In the simulator, seeds 1 to 6 had 80 to 94 ms, before the last two changes of the first table.

## A small flush beside other disks' flushes

Eight guests flushed over a link of 100 Mbit/s, and a quiet disk's 4 KiB flush took 3 to 17 s. A log queued all of its forwarded payloads at a window, which admitted them in order.

| Change | Longest flush on real processes, for each run |
|---|---|
| A window shares its bytes equally among the logs that wait | 0.31 s |
| Also: above a network delay of 25 ms, a host shard's guest windows share one queue budget, instead of one each | 0.15 s, 0.28 s |

The machine was overloaded, and the second gain is within its noise; in simulation the longest flush fell from 323 to 158 ms. The rest is the bytes in flight, at least 64 KiB for each path. In the second run the quiet VM's migration was admitted, and aborted at the pause deadline; in the others it was refused.
That abort, at a load average above 100, was not traced. Flushes do not yield to a final pass.
