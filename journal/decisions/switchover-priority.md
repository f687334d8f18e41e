# The gap of a Linux guest in a wave

**Problem.** In `real-wave.toml` the ping gap was 175 / 283 ms (p50 / p99), and on capped links stand-ins paused for 150 to 280 ms.

## Profile

A smaller wave on 12 cores of a shared machine: 8 Linux guests with 640 MiB or 1 GiB populated, and 128 stand-ins. QEMU's trace points
(`vmstate_downtime_checkpoint`, `handle_qmp_command`, `runstate_set`) gave the times, and `perf record -e sched:sched_switch -e sched:sched_waking`
the threads' states. Medians in ms, from the stop.

| Until | One guest on idle cores | In the wave |
|---|---|---|
| The disks are drained and flushed | 0.6 | 14 |
| The final pass, about 1 MiB, is written | 1.5 | 16 |
| The device state is written | 4.2 | 23 |
| The destination has loaded it | 7.2 | 32 |
| The commit and `cont` | 9.6 | 48 |

The rest of the gap comes after the resume. QEMU discards its translated code when it loads a CPU's state, so it cannot be warmed.
Without other migrations, the hosts measured about 40 ms from the resume to the guest's first packet. In the wave, the vCPU ran for 43 of its first 80 ms,
mostly in the translator, and waited for a CPU for 34 ms. Page faults were not among its largest costs. The monitor's thread took another 10 ms of CPU time for our
probe, because QEMU reads commands one byte at a time. The source's migration thread ran for 4 ms of the pause and waited for 8 ms.

So the final pass, the downtime limit and the announcement were not the cause. CPU contention doubled everything.

## CPU priority

Ping gap p50 / max in ms, one run for each figure. The machine's load average varied from 30 to 100, so only the last two rows, which alternated, compare well.

| Variant | Ping gap | Cost |
|---|---|---|
| Unchanged | 111 / 155, 141 / 352, 142 / 247, 136 / 249 | |
| `SCHED_IDLE` for the threads that copy RAM | 102 / 173 | The copy took 14 instead of 6 s |
| `SCHED_BATCH` for those, and slices of 0.3 ms for all others | 221 / 381 | |
| `SCHED_RR` for the shards and the incoming QEMU | 231 / 1,990 | The drain took 28 instead of 10 s |
| A probe interval that grows from 2 to 10 ms (kept) | 158 / 255, 138 / 224 | The reported pause is up to 10 ms too long |
| **Also nice -10 for QEMU during the switchover** (kept) | 107 / 148, 96 / 122 | It needs `RLIMIT_NICE` |

The test kernel schedules each session as a group, and QEMU needs a session of its own: an orphaned process group with a stopped member gets `SIGCONT`, which
would undo the supervisor's stop. So the boost also sets the group's nice value.

Nice -10 for the shards changed neither the gap nor the guests' write rate in `compare_drain.py` (61 and 46% against 53 and 64%), and was not kept.

## The queue before the final pass

Simulated fleets with links of 32 to 34 MiB/s: `benchmarks/random_fleets/generate.py SEED`. Each row adds to the one above. Pause p50 in ms.

| Change | Seed 104 | 106 | 111 |
|---|---|---|---|
| None | 206, with 10 aborts | | |
| A stand-in stops only when its bytes are acknowledged | 93 | 168 | 158 |
| Each copy has half the share of the previous one | 103 | 169 | 165 |
| Writeback checks for a final pass again after its wait for a window | 136 | 175 | 182 |
| The link is claimed at the end of the first pass | 34 | 82 | 136 |

The second and third changes were wrong guesses for these fleets. A final pass of 390 KiB took 85 ms because its connection had a seventh of a fair-queueing link;
we infer that the rest was writeback already in flight. Only an earlier claim empties that queue. The two were kept because they bound the queue, and so the time
that the claim needs. Seeds 106 and 111 have fast writers, whose flushes never wait.

With QEMU on a link of 1 Gbit/s (`qemu-shared-link.toml`, both builds at the same time, three runs), the longest pause fell from 44, 29 and 49 ms to 32, 26 and 27 ms. The drain
took 9.6 to 10.0 s before and 9.6 s after, so pausing writeback costs nothing there. In a simulated drain of 96 VMs on 120 MiB/s, which took 44 s or 1.10 times its floor, every pause was 2 to 3 ms.

**Not built.** QEMU's `switchover-ack` would let the relay decide when QEMU may stop, by withholding the acknowledgement. It needs the return path, which adds a round
trip to the pause, and QEMU would repeat passes meanwhile. One copy at a time for each source would let a slow destination block the link.

## Drain time

Of 1.5 to 1.7 s for four Debian guests on 12 cores, the copy took about 0.8 s. Before it came 0.15 to 0.33 s for the ramp of the drain and the start of QEMU, and 0.1 to 0.48 s for cache
warming. Warming now overlaps the copy, which starts 0.03 to 0.12 s after QEMU. The copy costs about 1.7 CPU seconds for each GB, two thirds of it in the relays, of which AES is a sixth.

With memory that the outer hypervisor had reclaimed, the same copy took 2.8 s, and in the wave the kernel's zeroing of new pages was the largest cost. That hides the difference between systems,
so `compare_drain.py` now touches enough free memory before every drain of every system.

One guest's throughput, over that of QEMU with TLS, was 2.0 on 12 cores of a shared machine (21.2 against 10.7 Gbit/s, 5 migrations) and 1.5 on an idle one with 32 cores (14.9 against 9.9).
Each channel passes through four threads, and wake-ups were as costly in the profile as encryption. We infer that they limit a channel. More than 4 channels and larger socket buffers
were not tried; both lengthen the final pass.

## One switchover for each link

Final passes could coincide in three ways. A destination had no exclusion. The source's turn expired after 100 ms. QEMU asked for it at the end of its first pass, where an idle guest
stops at once, and a single pass never asked.

Each host now has one queue for outgoing and one for incoming switchovers. A single queue would deadlock two hosts that exchange VMs. Only a full socket delays QEMU's stop,
so the copy waits at a byte offset, an eighth before the expected end of each pass. Progress samples, which are 100 ms apart, are too coarse for that.

A first version reserved at least 4 MiB of the first pass too, which made the small stand-ins copy all of their RAM one at a time. The exclusion is tested in the simulator;
overlaps of real QEMU guests were not counted. Two runs of `qemu-shared-link.toml` drained in 9.4 and 9.5 s, beside 9.4 and 9.6 s with the previous build.
