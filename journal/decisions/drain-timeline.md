# The timeline of a one-second drain

**Problem.** Four Debian guests drained in 0.59 of Ceph's time, against a goal of 0.33, and their completed writes had fallen from 90% to 79% since `680597bf`. We suspected fixed waits.
**Decision.** The product is unchanged: no wait of more than 5 ms was without a purpose, and no safe remedy for the writes worked.

`benchmarks/compare_drain.py --workloads cached --baseline-seconds 0.5 --runs 5 --json FILE` ran on an idle EPYC with 32 cores, with emulated guests. The four systems took turns.
Cells are the median and the range. A guest's *lag* is how far it is behind its schedule of 500 writes a second, here the mean of four guests.

| | `680597bf` | Current | Current, vCPUs at nice -15 | Ceph |
|---|---|---|---|---|
| Drain, s | 1.28 (1.20-1.31) | 1.03 (1.01-1.15) | 1.22 (1.13-1.39) | 2.05 (1.69-3.15) |
| Stop to resume, ms: median, worst | 28, 41 | 29, 40 | 28, 43 | 29, 45 |
| Writes completed, % | 85 (79-93) | 75 (74-77) | 72 (67-79) | 81 (30-85) |
| Lag at the stop, ms | 83 (13-152) | 147 (121-168) | 206 (139-359) | 3 (0-914) |
| Lag at the drain's end, ms | 189 (89-277) | 248 (234-305) | 342 (238-462) | 383 (249-1,178) |
| Lag 1.5 s later, ms | 29 (25-32) | 29 (26-36) | 28 (25-35) | 1,327 (1,195-2,034) |
| A vCPU waits for a core, % of the time | 9 (6-10) | 10 (7-12) | 3 (3-5) | 5 (1-12) |

## The timeline

Medians for the four guests, in ms since the start of the command. The remarks are from the code, and from debug logs on 6 cores of a busy Xeon.

| Step | Ends at | What it contains |
|---|---|---|
| The command and the plan | 50 to 78 | Loading the CLI and its shared libraries takes 20 to 30 ms, and the plan 1 ms. The starts are [10 ms apart](drain-scheduling.md). |
| `prepare` | 168 to 197 | QEMU's start. Its monitor is polled every 5 ms. |
| `converge` | 184 to 254 | The channels' handshakes and writeback, polled every 2 to 50 ms, at a quarter of the estimated flush |
| `admit` and the copy, until the stop | 786, 861, 915, 965 | The admission and the copy's start poll every 2 ms. The last eighth of each copy [waits for the previous switchover](switchover-priority.md#one-switchover-for-each-link). |
| The final pass and the commit | 818, 894, 936, 987 | |
| The drain's end | 1,030 | The destination waits for the guest's first packet, which ends the reported pause, and polls every 2 to 10 ms. The controller then confirms that the source is empty. |

So 0.18 s pass before the first copy, 0.60 s until the first stop, 0.20 s until the last resume, and 0.04 s after it. A third of Ceph's time is 0.68 s.

**Wrong guess:** that the 115 ms in `admit` of a stand-in with 1 MiB are a wait of the host. The host needs 1 to 13 ms. The stand-in itself waits 100 ms, to imitate the interval over which QEMU measures its rate.
Removing that would shorten only benchmarks. Overlapping the switchovers could save part of the 0.20 s, but would let final passes share a link, and so lengthen pauses.

## The writes that guests complete

The load makes up for late writes, so the share is one minus the lag at the drain's end over the drain's duration.

- The stop is not longer. The old lag in the new duration would give 82%, so the shorter drain explains 3 of the 10 points.
- The rest is real, and mostly arises before the stop, although the two builds' ranges overlap. The stops are also 60 ms apart instead of 109, which leaves the first guests less time to catch up.
- The stop and the emulator's translation after it add about 110 ms, which alone limits a one-second drain to 89%.
- Neither 8 channels nor `ioeventfd` is likely the cause. Each host's first drain has 4 channels and completed as few writes, and the 79% were measured before `ioeventfd` was merged.

**Wrong guess:** that the copies take the vCPUs' cores. They do on 6 busy cores: a vCPU of two guests waited for 32 to 39% of the time, the write throttle held it for under 3 ms, and nice -15 removed most of its lag before
the stop, for a drain of 1.39 to 1.47 s instead of 1.19 to 1.25 s. On the idle 32 cores, that priority cut the wait to 3%, and the lag grew.
That ruled out only the vCPU's own wait.

## The cause of the lag

Each write passes through the vCPU, QEMU's main loop and the host's shard, and back, and the guest has one write in flight. The variants below took turns on one cluster, for four drains each, on an idle EPYC.
Waits for a core are from `/proc/PID/task/TID/schedstat`, between 0.25 and 0.65 s, in % of the time for one guest. Cells are medians.

| Variant | Lag at 0.4 s; at 0.6 s, ms | Wait of the vCPU; main loop; shards | Write throttle, ms |
|---|---|---|---|
| `680597bf` | 77; 158 | 13; 18; 20 | |
| `09d61b0d` | 96; 148 | 11; 15; 16 | 8 |
| No write throttle | 87; 143 | 11; 16; 15 | 0 |
| A tenth of the monitor's polls, or less | 88; 118 | 12; 16; 15 | 1 |
| Slices of 0.1 ms for the shards | 109; 118 | 11; 15; 14 | 3 |
| 2 channels for each guest | 62; 123 | 9; 16; 11 | 1 |
| `SCHED_IDLE` for the relay's threads | 56; 97 | 8; 16; 4 | 3 |
| **`SCHED_RR` for all three** | **5; 2** | 1; 1; 1 | 0 |
| QEMU alone on an uncached file, which has no shard | 8; 13 | 7; 18 | |

**The lag is the sum of the three threads' waits for a core**, while the copy keeps the machine busy. No single one explains it, which is why the priority of the vCPU alone did not help.
The lag grows equally fast in both builds, so the fall from 85% to 75% is no change in the path of a write. A shorter drain ends before the guests have caught up, and equal runs vary more than that: 59, 80 and 92% in a later series.

Nothing was changed. A real-time vCPU can starve its host, and [did so in a wave](switchover-priority.md#cpu-priority). `SCHED_IDLE` removes only a third of the lag, and would starve the final pass on a busy host.
Even with `SCHED_RR`, the guests were 111 ms behind at the drain's end, from the stop and the emulator's translation. **95% therefore needs a drain of at least 2.2 s, and the goal for the drain is 0.6 to 0.7 s**: under emulation the two exclude each other.

**A flaw of this series:** each drain added written blocks to the guests' caches, and we infer that their warming is why the drains of that cluster grew from 1.1 to 2.2 s in 32 drains. Only the figures of the first 0.65 s compare, and not the drain times.
A switchover margin of 1/24 instead of 1/8 was among the variants; its gain, at most 40 ms by our estimate, could not be resolved, and it was not kept.
