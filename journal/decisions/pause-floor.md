# The rest of the pause

## Problem and roofline

After [the single commit](single-commit.md), the floor is one request to the destination and one durable write on 2 of 3 servers. Three costs remained: warming
sent as many bytes as writeback, admission waited for a fixed budget of 20 ms, and the resume had a tail of a whole storage read.

## Changes

Simulated: `benchmarks/random_fleets/run_seeds.py --simulate --seed-count 16`, which are tuning seeds, before windows replaced credits. Each row adds to the one above.

| Change | Geometric mean of p50 / p99, ms | Fleets with p99 over 20 ms | Admission at p99 in seeds 3, 4, 7, 15 and 16, ms |
|---|---|---|---|
| Single commit | 4.09 / 13.9 | 6 | 130, 144, 143, 583, 1,322 |
| Of the unread blocks, warm only the last 1 MiB of writes, newest first; last update 32 instead of 96 KiB | 3.65 / 10.7 | 5 | 152, 124, 66, 692, 1,247 |
| Budget from unloaded latencies | 3.82 / 10.8 | 5 | 34, 39, 13, 186, 295 |

**Warming.** The allowance of 16 MiB for unread blocks was spent in commit order, so on the oldest dirty data, and the newest writes were missed. The drains
became up to 36% shorter.

**Admission.** The new budget shortens the longest waits, not the pause. In some fleets with fast storage it is tighter than 20 ms, and the p99 of the wait rose from 8 to about 50 ms.
A wrong guess: counting the time for which the throttle has held a reply would shorten a fast writer's pause. It mostly moved that time from `stop` to `flush`.

**Held replies.** Ending the convergence when the stop is requested would be wrong for QEMU, where that request starts the whole RAM copy. The source instead releases
the held replies while the hypervisor is frozen. Its gain on QEMU was not measured.

**Not built.** Connections and paths were already checked before the stop, and every wait was already for a quorum. Deferring the data logs' epoch starts would
give them a sync of their own.

## Separate machines

12 sources, 12 destinations and 4 servers, stand-ins without RAM, one run, in ms. The pause was 10.8 / 23.0 / 32.5 (p50 / p99 / max), and the probe's one step in the same seconds
4.9 / 24.5. Warming sent 0.9 instead of 4.1 GB, and the hit ratio was 0.91 both before and after the resume. 9 of the 768 VMs were refused until the drain timed out, so
the probe's figure includes minutes without load.

| Part | p50 | p99 |
|---|---|---|
| Stop, flush and transfer | 0.21, 0.02, 0.04 | 1.5, 0.2, 0.4 |
| Round trip to the destination | 1.97 | 8.2 |
| Load | 0.22 | 2.1 |
| Round trip to storage | 3.16 | 9.4 |
| Queue before the server's admission | 0 | 0 |
| Server's write and sync | 3.67 | 8.8 |
| Resume, with a read and a write | 0.33 | 5.1 |

The hosts' own work is 0.8 ms at p50. The largest gap is in the server: 3.7 ms, where the probe's device write takes 0.5 ms. That part includes
the wait for a batch in flight.

## What remains in generated fleets

Every fleet over 20 ms has fast writers, whose pauses are the longest. In the two that were examined, they write 256 KiB at a time on links of 33 and 50 MiB/s. Three copies of one such write
take 15 to 23 ms, which the guest waits either before the stop, for its reply, or after it, for the final flush.

On real processes (32 idle cores, unseen seeds 5001 to 5008, four at a time, without RAM), the p99 was 3.0 to 12.9 ms in seven fleets, and 30.8 ms in one with fast
writers on a link of 44 MiB/s.
