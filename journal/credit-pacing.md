# Credit pacing

## Problem

Forty draining hosts offer far more than a device writes. The engine serves urgent appends first, but that is not enough:
its queue fills, so that guest appends wait for admission, and a release waits for its own log's queued writeback.

A host needs credit from all three replicas before it sends. Windows that are held until used can deadlock: each of two
hosts holds one server's window and waits for the other's. That option was not built. A grant therefore reserves nothing,
and the server reacts to the bytes that really arrive.

## Measurements

Simulated, one seed (`FlushStormTest`). Each host keeps up to 4 MiB in flight. Cells are utilization and writeback p99.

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

## Open

- Urgent appends take up to 20 ms at the start of storm A. A trace showed the engine's batch target at 1 MiB before the storm
  and at 128 KiB during it, shrinking by 1/16 per batch.
- In B their p99 is 41 ms: a 1 MiB record takes 10 ms, cannot be split, and both shards queue batches on one device.
- C stays at 82% with or without credits, because one shard does not overlap a write with the previous sync.

## Repair traffic

Credits alone did not protect a two-record catch-up from twelve large ones on a 100 MiB/s device: it took 121 to 131 ms, with
up to eight 1 MiB pages in the device queues. Paced transfers now keep one page per shard in the queue in each direction.
