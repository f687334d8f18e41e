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

## The cost in drain time

With changes 1 to 6, the full run met the pause goal but took 1.49 times the floor. On a loaded machine, the quarter storm
took 24.9 s against 19.0 s before tuning. At load averages of 42 to 84, writeback fell to 62 MiB/s without payload
forwarding, and to 89 MiB/s without change 6. Temporary timers in `LogWriter` then showed, in the middle of a drain:

- A shard's queue is empty for only 1-3% of the time, so forwarding does not starve the engine. Its CPU cost was not isolated.
- The bulk delay of change 6 takes 35-38% of a shard's time on an idle machine. Under load it still takes 10-30%, with the
  device at half its bandwidth or less: scheduling noise counts as queueing. The delay's only bound was 2 ms, which is
  2.4 times the transfer time of a 64 KiB batch.
- Wrong guess: noise does not keep batches at 64 KiB. Slow syncs raise the target, whose mean was mostly 100-200 KiB.

**Change 7 subtracts the batch's sync latency from the delay**, because the shard transfers nothing during its sync. Noise
lengthens the sync too, so it now cancels much of the delay that it causes.

The runs had a warm-up of 2 s, a cool-down of 1 s and no audit, on a shared machine. Cells are without / with change 7.
A concurrent pair is two clusters at once, each with 320 migrating VMs and 80 bystanders, so both see the same noise.

| Pair | Floor, s | Drain, s | Pause p50, ms | Pause p99, ms | Bystander flush p99, ms |
|---|---|---|---|---|---|
| Concurrent, load average 93 | 8.0 | 20.9 / 18.0 | 13.9 / 22.0 | 45.3 / 51.1 | 48 / 38 |
| Concurrent, 70 | 8.0 | 14.4 / 13.2 | 16.2 / 16.4 | 33.8 / 35.9 | 147 / 226 |
| Concurrent, 57 | 8.0 | 12.9 / 12.1 | 14.1 / 16.5 | 28.8 / 30.8 | 47 / 151 |
| Consecutive quarter storms, 141 / 136 | 16.1 | 67.3 / 37.1 | 41.0 / 25.1 | 156 / 60.9 | 94 / 30 |
| The same, 57 / 46 | 16.0 | 31.5 / 25.3 | 15.4 / 14.7 | 131 / 46.5 | 48 / 22 |
| The same, 35 / 53 | 16.0 | 22.1 / 22.6 | 10.9 / 12.9 | 24.4 / 24.5 | 11 / 13 |
| The same, started on an idle machine | 16.0 | 21.3 / 20.7 | 9.7 / 9.4 | 17.7 / 16.3 | 27 / 10 |

The concurrent pairs drain 6-14% sooner and pause 2-6 ms longer at p99. Other load dominates the consecutive pairs: without
change 7, the quarter storm also took 20.2 s (load average 17), 50.2 s (74) and 93.0 s (182, with 24 added busy loops).

**Change 7 is commit `be83c76`, and was reverted.** The pause is the headline, the full storm at `e4bbf59` met its goal by less than
1 ms, and the gain on an idle machine is within the noise.

### Open

- Change 7 reached 1.3 times the floor only in the idle run (1.29). The full storm and uncapped devices were not measured.
- Under load, a shard spends about half its time in syncs, and has only one batch in flight.
- One slow write with a fast sync still causes a delay of up to 2 ms. A bound relative to the transfer time was not tried.
- The full run's bystander flush p99 of 80 ms and its stall of 207 ms are unexplained. A writer that saturates its share
  still converges at [twice the floor](cache-convergence.md).

## The full run at e4bbf59

This is "the full run" above: one run on an idle machine with 32 cores.

| Measure | Goal | Measured | |
|---|---|---|---|
| Guest pause p50 / p99 / max | p99 25 ms, max 100 ms | 12.6 / 24.1 / 53.2 ms | met, narrowly |
| Release, acquire, commit at p50 | | 3.2, 3.9, 5.4 ms | |
| Drain time | 1.3 x the floor | 96.7 s, 1.49 x | **missed** |
| VMs left behind; attempts per VM | 0; 1.05 | 0; 1.00 | met |
| Migrating guests' completed load | 80% | 100% | met |
| Their longest I/O stall | 100 ms | 207 ms | **missed** |
| Bystander read p99 | 2 x | 1.4 to 2.5 ms, 1.8 x | met |
| Bystander flush p99 | 2 x | 6.3 to 80 ms, 12.7 x | **missed** |
| Base blocks evicted | 0 | 0 | met |
| Storage read load | 1.2 x | 0.14 x | met |
| Hit ratio after resume | 95% of before | 102% | met |

The run at `2a4737b`, without change 7, had a pause p99 of 33.8 ms and drained in 109.2 s.
Its virtual CPUs waited 245 s for the host, against 3,575 s of CPU time. The cause of the difference was not isolated.

## The second round of tuning

It began by printing the guests' latencies by second and by host, instead of one p99. That separated five causes:

| Observation | Cause | Entry |
|---|---|---|
| Three commits of 2.5 to 4 ms | One was unnecessary | [Release record](release-record.md) |
| Stalls of 400 ms, all in the first half second | Unpaced credit, and 320 simultaneous starts | [Credit pacing](credit-pacing.md#grants-for-several-records), [drain scheduling](drain-scheduling.md) |
| 43% of the cores busy, mostly with messages and wake-ups | Credit requests, announcements and rounds of warming | The same |
| Devices idle under scheduling noise | The delay of change 6 | [Device scheduling](device-scheduling.md) |
| All guests of one host stalled for 15 to 33 ms, once or twice per host | The kernel doubles a process's descriptor table, and with threads waits for an RCU grace period | Below |

The first guess for the last row was page faults in the guests' history files. The stalls came as hosts gained VMs, which fitted the
table better. The daemons now grow it before they start threads. In the next full run, the slowest read of the seconds 32 to 64 took
10 ms instead of 33.

Turning payload forwarding off saved about 8% of the CPU time and did not change the pause (one run each). Choosing the route by the
number of competing hosts was therefore not built.

[The final runs](flush-storm-figures.md#the-flush-storm) met the pause goal on both machines. The drain took 1.24 times its floor on the
machine used for tuning, but 1.36 to 1.41 times on another, where the baseline took 1.31. Its small batches probably suffer more when the
real disk is slow; that was not tested.
