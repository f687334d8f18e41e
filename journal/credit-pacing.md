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
  lowers the limit. 3 MiB avoids that collapse.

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
