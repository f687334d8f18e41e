# The pause in a flush storm

## Problem and roofline

At [the baseline](baseline.md), each phase of the pause took 4-9 ms while writeback saturated the devices.

The pause has three durable commits in a row (release, epoch start, resumed record), a fourth if data is dirty, two requests
between the hosts, and the guest's stop, resume and first requests. A sync takes about 0.3 ms here and a round trip 0.1 ms,
so the calculated floor is 3 x 0.4 + 5 x 0.1 = **1.7 ms** on idle storage. A saturated device adds at least the rest of one
bulk write to each commit. At 80 MiB/s a batch of 64 KiB takes 0.83 ms, which gives **2.9 ms** on average and 4.2 ms at worst.
Smaller batches cost drain time: the 4 KiB header is already 6% of this one.

The measured median is 12.6 ms: release 3.2, acquire 3.9 and commit 5.4. About 17 of the 32 cores were busy, and some task
waited for a core during a quarter of the time (`/proc/pressure/cpu`). No product function had more than 0.3% of the profile.

## Experiments

`flush-storm.toml` on an idle machine, cancelled after 18 s: about 430 pauses, without the audit. **One run per row**, so a
few ms at p99 are noise. The two groups ran on different machines. Times are in ms.

| Variant | Pause p50 / p99 / max | Release / acquire / commit p50 | Admit p50 | Longest stall | Writeback, MiB/s |
|---|---|---|---|---|---|
| 128 KiB records and batches | 14.9 / 38.3 / 87 | 4.3 / 4.7 / 6.1 | 208 | 149 | 146 |
| Changes 1 to 3 | 12.3 / 19.9 / 23 | 3.2 / 4.1 / 5.1 | 8 | 160 | 153 |
| The same, data on tmpfs | 10.2 / 16.7 / 24 | 2.3 / 3.1 / 4.9 | 7 | 160 | 141 |
| The same on disk, warming few unread blocks | 13.3 / 19.4 / 24 | 3.5 / 4.3 / 5.6 | 9 | 161 | 147 |
| Changes 1 to 5 (1.3 cores were stolen) | 15.6 / 25.7 / 34 | 4.1 / 5.1 / 6.2 | 10 | 103 | 135 |
| Changes 1 to 6 | 11.3 / 21.0 / 25 | 2.9 / 3.9 / 4.6 | 7 | 91 | 139 |
| The same, 100 µs scheduler slices, 128 KiB warming updates | 10.9 / 18.9 / 39 | 2.8 / 3.7 / 4.6 | 7 | 84 | 149 |

1. **Servers advertise the record size**, at least 64 KiB. A size derived from the disk's own rate was not built: in a storm
   that rate is a small share, so a fast device would get tiny records.
2. **A flush raises the priority of bulk records in flight.** With nothing left to append, it had waited for them behind
   3 MiB per shard. That queue takes 75 ms, which matches the first row's releases of 66-75 ms.
3. **A flush just before the stop** removes the fourth commit. Changes 1 to 3 were not measured separately.
4. The write throttle doubles its delay limit only if the limit applies most of the time. Before, uneven progress of
   storage was enough, and guests with five writes a second stalled for 160 ms.
5. A wait for credit pings a server only after a quorum has granted. Its gain is not visible beside the noise.
6. **A batch that queued in the device delays the next bulk batch.** After the first second, bystander flushes went from
   5.1 / 12 ms (p50 / p99) to 3.7 / 7.5 ms, against 1.9 / 3.5 ms before the wave; the stolen CPU time exaggerates that gain.
   At first only a shard with urgent traffic yielded, which cut its hosts' share to 0.66 in the simulator. With the signal
   shared among the shards, it is 0.99.

Scrub reads were also limited to the batch size, without a measurement: 1 MiB occupies this device for 12 ms.

## Wrong guesses

- Warming 10 GiB of unread blocks looked like the cause of the bystanders' tail. Removing most of it changed nothing.
- The bystanders' flush p99 of 42-64 ms in these short runs looked like device queueing. By second, it was all in the first
  one (117 ms), when 320 migrations connect at once.
- Shorter scheduler slices gained too little to keep.
- Merging durable round trips was not needed for 25 ms on loopback, so the protocol is unchanged.

## Open: the cost in drain time

[The full run](../docs/performance.md) met the pause goal, but took 1.49 times the floor, with the devices about 80% busy
and dips to a third. The short runs had predicted 1.1 to 1.2. On the loaded machine, the quarter storm took 24.9 s against
19.0 s before tuning. Two causes are plausible, and they were not separated:

- A shard has one batch in flight, and `BatchSizer` takes any latency beyond the sync for transfer time or queueing.
  Scheduling noise therefore keeps batches at 64 KiB and adds delays. At load averages of 42 to 84, writeback fell to
  62 MiB/s without forwarding, and to 89 MiB/s without change 6. Estimating the fixed cost of a write is the next step.
- Payload forwarding arrived between the short runs and the full one. It adds a hop and SHA-256 between a credit and its
  append.

The full run's bystander flush p99 of 80 ms and its stall of 207 ms are unexplained too. A writer that saturates its share
still converges at [twice the floor](cache-convergence.md).
