# Scheduling RAM copies by dirty rate

## Problem

A source ran eight copies at once, with shares of 1, 1/2, ... 1/128 of the link. A guest dirties pages for as long as its copy lasts, so the later ones never converged.
`benchmarks/wave/drain_busy_guests.py` draws fleets with sizes from 1 to 1,000 MiB and log-normal dirty rates of up to 45% of the link. On five of its first six seeds, 58 to 89% of the
VMs were still there after three times the floor.

Reading the convergence policy showed a second fault. It took the larger of the finished pass and the next one as "the pass", so it compared the second pass with itself. Every guest
whose second pass took over 83 ms was throttled, also with the link to itself. It now computes the new pass's size from two samples, and throttles only if that does not shrink by a tenth.

Figures are drain time over the script's floor, simulated and with an unknown link rate, unless they say otherwise. Seeds below 1000 were used for tuning.

## Options

| Option | Judgement |
|---|---|
| One migration for each source | 44 s instead of a timeout for one fleet, but it idles a link that one copy cannot fill, and ignores the destination. |
| The controller admits by reported dirty rates | Not built. Its reports are 0.5 to 10 s old, `--link-speed` is unknown by default, and `vm migrate` would bypass it. |
| Smaller window shares for later copies | That was the old design. A link that queues fairly gives every connection a turn, whatever its window. |
| Telling a full link by the queueing delay | Not built. A destination that its CPUs limit shows the same delay. |
| **Each host admits copies to each direction of its link, and measures how many fill it** | See below. |

A copy that has not started costs nothing, so the decision that matters is the start. Holding a started copy only chooses whose pages are sent again.

## What each step gained

Each row adds to the one above. The seeds have four sources and five destinations, the hardest kind.

| Step | Seed 9 | 11 | 12 | Elsewhere |
|---|---|---|---|---|
| Admission by the sum of the dirty rates; a busy guest displaces quiet ones on its destination (`be7a0d14`) | 1.06 | 1.11 | 1.11 | 1.02 to 1.11 on 24 seeds, without a throttle. The fix of the policy is included, and was not measured alone. |
| No start beside more than 1 s of other copies; a guest's mean dirty rate | 1.08 | 1.10 | 1.13 | Up to 0.03 better with one or two sources. Eight Linux guests: 31.1 s before and 30.6 s after. |
| A copy waits for a free destination instead of displacing others | 1.09 | 1.06 | 1.11 | Kept, because it is also simpler. |
| A copy keeps its rank for 30 ms while only the other host holds it | 1.08 | 1.12 | 1.13 | No gain here. Without it, the end of one Linux guest's copy started a new one ahead of a held one. |
| Copies of under 20 ms count as idle | | | | Seed 6: 1.08 to 1.05 |
| Started copies by remaining bytes over dirty rate, instead of by age | 1.07 | 1.10 | 1.08 | Six Linux guests: 31.7 s to 30.0 s, one run each |
| Warming and writeback count toward a full link | | | | Not measured alone. Before, warming caused a probe in the first second of every drain of Linux guests. |

## Checks of the other side

| Case, on real processes unless it says otherwise | Before | After |
|---|---|---|
| No link limit, so CPUs limit: 8 stand-ins of 1 GiB that dirty 60 MiB/s | 7.9 s, and twice a timeout at 60 s; 5 to 8 throttled | 4.1, 5.1 and 4.6 s; none throttled |
| The same with 4 idle Linux guests | 3.0, 3.4 and 3.0 s | 2.5, 2.4 and 3.8 s |
| Seed 6 behind `tc tbf`, of which the hosts know nothing | | 1.10 |
| Eight fleets of `drain_whole_vms.py`, with dirty data, simulated | | 9% shorter to 3% longer |

The machine's load average was about 120 on 32 cores, and the two builds differ in other changes too.

## Copies under a bandwidth limit

A busy guest took the whole link also while it only waited for `--bandwidth`. Beside one such `vm migrate` at 8 MiB/s, another VM's migration took 13.9 s instead of 0.2 s.
A copy that has waited for a limit in the last 250 ms now claims neither the destination's link nor, if the limit is its own, the source's. Three limited sources with one destination
drained in 83 s instead of 149 s, simulated, against a floor of 40 s. We infer that much of the rest is the switchover's reservation, which covers the last eighth of each pass.

At a limit of 2 MiB/s, four guests took 86 s on real processes, where their RAM and unavoidable resends need 45 s, because copies started early and were then held. Counting a wait for the limit as progress
gave 84 s, and was not kept: the early starts then came from probes. We infer that a sample of 100 ms has too few chunks at that rate. A simulated drain at 4 MiB/s took 1.02 times its floor.

## Costs

- **Drains of tiny VMs on a fast link are slower.** 240 VMs of 1 to 100 MiB at 1,000 MiB/s took 2.05 and 2.16 s instead of 1.77 and 1.97 s. We infer that the large ones hold the
  migration slots while they wait, so that the fixed delays of the small ones all come last.
- **The pause of a busy stand-in is longer without the throttle**: the p99 of a fleet is 7 to 18 ms instead of 4 to 7 ms. Its last pass has what it dirties while the socket buffers empty.
- **A probe that fails leaves a second copy started.** With an unknown link rate that happens every 10 s. A probe with padding would avoid it, but would not load QEMU.

## Wrong guesses

- We expected QEMU's dirty rate to be usable as it is. It samples 100 ms, so a guest that writes 1 MiB at a time measures as 0 or as 10 MiB/s.
- We expected the write throttle to explain why real guests complete fewer writes during a drain. Beside a flush storm, four Linux guests completed 73% of their operations,
  and the throttle held each for 22 to 43 ms of 7 to 14 s. We infer that the rest is the latency of their own flushes, and CPU time. In the one-second drain of
  `compare_drain.py`, the stall after an emulated guest's resume is a tenth of the window, so a faster drain lowers that figure.
