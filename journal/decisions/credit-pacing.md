# Credit pacing

## Problem

Forty draining hosts offer far more than a device writes. The engine serves urgent appends first, but that is not enough:
a second of writeback queues in the server's memory, hosts get unequal shares, and a release waits for its own log's
queued records.

A host needs credit from all three replicas before it sends. Windows that are held until used can deadlock: each of two
hosts holds one server's window and waits for the other's. That option was not built. A grant therefore reserves nothing,
and the server reacts to the bytes that really arrive.

## Measurements

Simulated, one seed (`FlushStormTest`), on the first version of the engine and of the device emulation.
Each host keeps up to 4 MiB in flight. Cells are utilization and writeback p99.

- A: 40 hosts, 3 servers of 200 MiB/s, 256 KiB records.
- B: 40 hosts, 5 servers of 100 MiB/s with overlapping replica sets, 1 MiB records.
- C: like A with 1 host.
- D: like A with 8 hosts and syncs of 10 to 15 ms.

| Variant | A | B | C | D |
|---|---|---|---|---|
| No credits | saturated, 990 ms | | 82%, 25 ms | 65%, 554 ms |
| Backlog limit only, no pacing | 98%, 90 ms | 96%, 394 ms | 82%, 20 ms | |
| Pacing at 0.9 x service rate | 98%, 35 ms | 99%, 84 ms | 77%, 18 ms | |
| Pacing at 1.5 x, limit at least 256 KiB | 98%, 14 ms | 96%, 50 ms | 82%, 12 ms | 13%, 30 ms |
| **Pacing at 1.5 x, limit at least 3 MiB** | 98%, 32 ms | 99%, 94 ms | 82%, 20 ms | 68%, 69 ms |

In A, urgent appends have a p99 of 165 ms without credits and 6.5 ms in every other variant.

## Decision

- Without pacing, every waiting host is granted at the moment the backlog falls below the limit, and they all send at once.
- Granting below the service rate was the first idea for headroom. It only slows a single host. The backlog limit
  already bounds the queue, so the gain is above 1.
- The small limit wins on a fast device, but takes a slow sync for congestion: small batches lower the measured rate, which
  lowers the limit. 3 MiB avoided that collapse, and was [later lowered](slow-replicas.md).

## Interaction with the engine's batch size

- Urgent appends took up to 20 ms at the start of storm A. The batch target was 1 MiB before the storm and shrank by only
  1/16 per batch. With a target that can halve per batch, the maximum is 6.5 ms.
- Giving switchover appends a batch of their own then cut the slowest host's share from 0.97 to 0.74. Those small batches
  queued behind the other shard and inflated the engine's estimate of the sync latency, which sizes its batches. Estimating
  it as a slowly rising minimum gave 0.99.
- After these and other engine changes, urgent appends in A take 6.5 ms even without credits, and C reaches 98%. Which change
  caused each was not isolated. Credits still give the fairness (0.99 against 0.76) and the short queue (35 against
  1,023 ms). In D they now cost throughput: 67% against 73%.

## Open

- In B, urgent appends have a p99 of 50 ms: a 1 MiB record takes 10 ms, cannot be split, and two shards share the device.
- Fairness holds within a shard. Shards divide the device without regard to how many hosts each serves.

## Repair traffic

Credits alone did not protect a two-record catch-up from twelve large ones on a 100 MiB/s device: it took 121 to 131 ms, with
up to eight 1 MiB pages in the device queues. Paced transfers now keep one page per shard in the queue in each direction.

## Grants for several records

On real processes, the first half second of a storm stalled reads for 200 ms and flushes for 400 ms. Every host could spend 4 MiB per
shard in advance, and an uncongested shard granted 8 GiB/s, so the event loops received hundreds of MiB before any backlog was measured.
Each 64 KiB record also cost three credit requests and three commit announcements.

A host now keeps a balance for each shard, filled 256 KiB at a time, and never spends more than was granted. The requests double while
they do not queue. A bulk log announces its commit after 400 ms instead of 15. At `00939b3` and `dbd4208`, with 160 migrating VMs and
staggered starts in both, alternately:

| | CPU s of storage | CPU s of hosts | Bystander flush p99, ms |
|---|---|---|---|
| Before | 35, 33, 34 | 40, 39, 38 | 39, 42, 31 |
| After | 32, 31, 31 | 35, 35, 34 | 28, 20, 28 |

Without staggered starts and with 640 VMs, the longest stall fell from 397 and 407 ms to 99 ms. About 150 ms of slow syncs remain at
the start of most runs, and set the p99 of a drain of a few seconds. Their cause was not found.

Two attempts failed in the simulator. Letting the server say whether it is congested missed servers whose link is the limit, so the third
replica lagged; the host judges by the delay of the grant. Pinging a shard that withholds credit every 30 ms instead of 12 broke the
bound on a frozen server's effect.

## Links as the bottleneck

Simulated at 25 Gbit/s, a server's link fills before its device does. Credits measured only the device, so the two faster replicas
committed, and the busiest one left the host's window and copied from a peer, in a healthy pool. Waiting while a replica lacks too much
of one log was not built: a host has hundreds of logs, and their lags add up. A credit request now uses the bulk connection instead of
the urgent one, so it queues behind the data that earlier grants paid for.

| Connection | `scale_simulation --hosts 60 --draining-vms 16 --backlog 512MiB`: read for catch-ups; drain | Real, 8 disks: sequential MiB/s | Real, 1 disk: scattered kIOPS |
|---|---|---|---|
| Urgent | 3.96 GiB; 1.05 x the floor | 738, 837, 699 | 39, 41, 40 |
| **Bulk** | 7 MiB; 1.10 x | 797, 774, 668 | 38, 39, 35 |

The drain is longer, because it now ends with three current replicas. The real runs alternated, on a machine with other load.
