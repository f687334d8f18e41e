# Replication: a quorum log led by the host

## Problem

A flush must survive the loss of one storage server, and one dead or frozen server must not lengthen a pause or a guest
I/O. In a flush storm, a release record must not wait behind other VMs' writeback.

All figures are **simulated** (virtual time, no CPU cost): 50 us one-way delay, 200 us syncs, 3 replicas, the production
storage server, one seed. Each alternative was measured by changing only that mechanism.

## The log

| Option | Assessment |
|---|---|
| A storage primary forwards to replicas | Not built. The host sends each byte once, but a frozen primary stalls the disk until it is replaced. |
| Quorum writes with a version per block | Not built. A write on one replica can return after a second recovery, and recovery must compare blocks, so its time grows with the disk. |
| A Raft-style log led by the owner | Chosen. Recovery compares one position per replica, and a handoff passes one position per log. The host sends each byte three times. |

| Operation | Simulated time | Durable round trips |
|---|---|---|
| 4 KiB append; with one server frozen | 0.41 ms; 0.38 ms | 1 |
| Release, acquire, `RESUMED` record | 0.40, 0.41, 0.41 ms | 1 each |
| Abort after `PREPARED`; attach | 1.76 ms; 1.74 ms | 4 |

## What each mechanism gains alone

| Mechanism | Scenario | With | Without |
|---|---|---|---|
| A connection per class, resending predecessors on `BEHIND` | A guest append behind its own 4 KiB of writeback and 24 MiB of another disk's, at 100 MiB/s | 3.0 ms | 241 ms |
| Hedged reads | Slowest of 50 reads after a server freezes | 10.2 ms | 10 s (the timeout) |
| Credit spent in advance | 200 MiB of writeback over a 2 ms round trip, credits acquired in sequence | 94 ms | 408 ms |
| Pacing to all healthy replicas | The third device does 100 MiB/s. After 200 MiB of writeback, a fast server is killed: next flush | 31 ms | 183 ms |

Pacing has a price: that writeback takes 2.0 s instead of 26 ms on the two unlimited devices. Without it, the third
replica's backlog, and with it the stall after a failure, grows with the length of the storm.

Resending is optimistic: an urgent record is first sent alone, because its predecessors have usually arrived and only wait
for a sync. Always sending them again would double the writeback traffic of a guest that flushes often. Credit is spent in
advance only while the last grant was immediate; an unconditional allowance would let every host queue 4 MiB on every shard.

An idle group of three logs takes 13 KiB and has no timer. 2,000 of them on one host shard cause 12 requests a second: one
heartbeat per storage shard and interval.

## Mistakes

- **The first write after a handoff took two round trips.** A record waits for pending requests on more urgent connections, so
  that it cannot overtake them, and that included the empty append that announces a commit. The test that counts round trips
  over a 10 ms link found it; at 50 us it was invisible.
- **A frozen server stayed in pacing for 80 ms.** The healthy replicas' grants advanced the backoff of the ping interval. It
  now takes 33 ms.
- **Recovery first skipped the tail records that a quorum already had.** A concurrent catch-up may replace uncommitted records
  on a fenced replica, which would leave the leader with a predecessor that nobody has. Recovery now reads the whole uncommitted
  tail, for one more round trip without a sync. Found by reasoning.
- **The host throttled writeback while a catch-up did not converge** (commit 97b7743). Storage raises the class of such a
  transfer itself, so the throttle was removed without being measured.
- **Two directed tests did not build their scenario reliably.** They killed a partitioned host and then reset its connections,
  but a killed process's sockets still deliver what they hold. They now reset first; the recovery tests also assert the replicas'
  positions.
