# Where devices idle during a drain across machines

## Profile

`kiwara.toml` drained in 1.8 times its floor. We sampled every server's counters each 250 ms, and split the ratio into bytes and idle
time. "Plateau" ends when the pool falls below 75% of its cap, and "tail" when no server writes 30 MiB/s. All runs used the same 87 machines.

| Build | Ratio | Bytes moved | First second | Plateau | Tail | Last migrations | Plateau's utilization |
|---|---|---|---|---|---|---|---|
| f08c80a | 1.61 | 1.14 | 0.02 | 0.20 | 0.23 | 0.03 | 82% |
| | 1.73 | 1.16 | 0.03 | 0.25 | 0.27 | 0.03 | 79% |
| dd95311 with 80e88e3 | 1.56 | 1.12 | 0.02 | 0.14 | 0.26 | 0.02 | 87% |
| | 1.61 | 1.14 | 0.02 | 0.13 | 0.23 | 0.10 | 88% |
| | 1.52 | 1.14 | 0.01 | 0.12 | 0.22 | 0.02 | 89% |

Two more runs of dd95311 took 1.48 and 1.54. The ramp-up and the memory transfer of 1 s explain little. The busiest server moves
7 to 12% more than the mean, so with every device at its cap the ratio would still be 1.22 to 1.30. Some disks sustained only
40 to 50 MiB/s, and those end the drain.

The plateau's loss was inside the servers. A sync took 0.6 to 1.9 ms, and batches of 80 to 100 KiB took about as long to transfer. A shard has
one batch in flight, and its batches shrank when they queued behind the other shard's. We infer that a shard with more backlog
than its neighbor could not use what the neighbor left: such a server wrote 45 to 50 MiB/s with writeback waiting, and finished last.
The counters were not sampled by shard.

On one machine the ratio stayed at 1.56 (one run of bcd6dff), for another reason. It has 8 servers instead of 24 and the same bystanders, so the
devices write 1.37 times the floor's bytes and read 0.03. They are busy for 90% of the drain. A quarter of the flush storm with an emulated round trip of
2 ms drained in 1.19 times its floor at f08c80a and 1.18 at dd95311, so an earlier ratio of 1.57 for the whole storm was not reproduced at that size.

## Experiments

A quarter of the fleet: 10 draining hosts and 6 servers. Each value is one run's ratio. Placement is random, and the real disks stalled at times.

| Variant | First set of machines | Second set |
|---|---|---|
| f08c80a | 1.56 | |
| The same with 16 and 32 migrations for each source | 1.58; 1.64 | |
| The same without payload forwarding | 1.53 | |
| [One step](one-step-handoff.md) | 1.56 | |
| **Base**: also [amortized write latency](device-scheduling.md#devices-with-slow-writes) | 1.48 | 1.62, 1.66 |
| Base with 16 migrations for each source | 1.49 | |
| Base without the delay of bulk batches | 1.65 | |
| Base with early writeback | 1.58 | 1.50, 1.63 |
| Base with batches of 130 to 170 KiB | 1.43, 1.47 | 1.30 |
| The same, up to 200 KiB, with early writeback | 1.43, 1.29 | 1.48, 1.50 |

The last two rows mix several sizing rules, and two of their runs had no bulk delay. Larger batches gain about 0.15 and cost 1 to 3 ms of the
median pause. Simulated with regular latencies, they gave 1.16 instead of 1.19, so jitter is probably most of the real loss.

**Kept:** a transfer may take 4 times the fixed cost of a sync, up to 5 ms. The fixed cost is the lower of the median sync and the fastest empty batch,
because each alone grows with the batches. On one machine with fast syncs, a quarter of the flush storm drained equally (1.19 and 1.18), and its pause rose
from 3.5 / 6.6 to 4.5 / 8.5 ms. That is one run each, and the bystanders' latency before the wave was also higher in the second.

## Wrong guesses

- **Too few migrations.** Those on a busy server keep their slots, so other servers seemed to starve. More slots changed nothing.
- **Early writeback** (commit 47a8f85, reverted). A draining host wrote back its waiting VMs' blocks with the lowest class of credit, except blocks that
  the guest had rewritten. It gained nothing measurable here, and 0 to 0.03 in the simulator: the slowest server ends the drain, and it was never idle.
  It may help QEMU guests, whose slots are held during a RAM copy that uses no storage. That was not measured.
- Balancing the replicas of each disk's first log was not built. It would even out this wave only because the scenario creates its VMs consecutively.

## Flooded servers

In 5 of 7 full runs, old and new, one to three servers collapsed. On one of them, at 40 MiB/s, writeback appends took 200 to 400 ms. It then granted no credit
for seconds, but received 50 to 76 MiB/s, and its guest appends took over 1 s. Hosts ignore a shard that has accepted no append for 250 ms or withheld
credit for 2 s, which protects a drain from a stalled server but floods a slow one. Which rule fired was not recorded. All three runs with a stall over 100 ms
had such a server. [The fix](slow-replicas.md) sends a replica only what it has granted credit for.

## The single commit and delay windows, on 93 machines

40 hosts drained 2,560 stand-in VMs with 12.5 GiB dirty to 40 others, with 12 uncapped servers. The candidate was 14d9f05 with
a jitter allowance in the windows, which was not kept. Each row is one run, in which 9 to 18% of the CPU time was stolen.

| Run | Pause p50 / p99 / max, ms | Probe p50 / p99 | Drain | Longest stall | Aborts | Violations |
|---|---|---|---|---|---|---|
| Version 0.1 | 45 / 150 / 283 | 13 / 65 | 28 s | 0.3 s | 0 | 0 |
| Candidate | 25 / 138 / 392 | 9 / 35 | 47 s | 2.2 s | 1 | 0 |
| With 160 Linux guests | 34 / 579 / 1,301 | 9 / 53 | 121 s | 6.4 s | 110 | 0 |
| Those guests alone, timed by the hosts | 58 / 432 / 448 | | | | 27 | |
| One server frozen | Not measured | 9 / 46 | 44 s | | 4 | Unknown: the comparison needs that server |

No VM was left behind. The drain and the stalls are worse than in version 0.1, and the wave with Linux guests misses the promise.
The largest parts of the candidate's p99 were the load at the destination (71 ms) and the final flush (46 ms).
[Flow control](flow-control.md) and [the device model](device-model.md) have the suspected cause of the slow drain.

## After the windows were corrected

[The performance page](../earlier-figures.md#a-wave-on-separate-machines) has the audited runs of de2e104, and
[another entry](windows-on-separate-machines.md) the variants that led to it. On the second set of machines it alternated with version 0.1,
without an audit and timed by the hosts. The result of the fourth run was lost.

| Run | Drain, s | Pause p50 / p99 / max, ms |
|---|---|---|
| Version 0.1 | 26.4 | 37 / 140 / 351 |
| de2e104 | 37.2 | 16 / 45 / 86 |
| Version 0.1 | 28.2 | 36 / 125 / 182 |

A second wave with Linux guests, on the first set and without an audit, took 41.8 s with one abort: 27 / 127 / 238 ms for all VMs, and 83 / 194 / 216 ms for
the Linux guests. A probe of one round trip and one quorum sync beside the audited waves had a p50 of 6.5 to 8.5 ms and a p99 of 22 to 38 ms, which is the floor of a pause.

## With reserved switchovers

A third set of machines alternated 37f66d0 with the changes up to 68781e9, which reserve each switchover and keep a latency probe from cancelling forwarded payloads.
Pauses are on the hosts' clocks, in the order of the runs. The totals of a first run of 37f66d0 were lost.

| Build | RAM | Drain, s | Pause p50 / p99 / max, ms | Audit |
|---|---|---|---|---|
| New | No | 28.9 | 11 / 36 / 83 | |
| 37f66d0 | 1 MiB | 31.9 | 17 / 74 / 153 | |
| New | 1 MiB | 25.1 | 16 / 56 / 91 | 0 violations |
| 37f66d0 | No | 32.8 | 15 / 50 / 122 | |
| New | No | 24.2 | 12 / 37 / 141 | 0 violations |
