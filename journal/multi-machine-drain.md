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
