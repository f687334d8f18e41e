# Scheduling a wave by RAM and dirty data

## Problem

The order of a drain, its floor, its dry run and its progress ignored RAM. `--bandwidth` was divided into fixed shares, one for each
migration, and RAM, warming and writeback each used a whole share, writeback with three copies. A source exceeded the limit while its last
migration could not use it.

## Options

Only the bold options were built. Order and early writeback were measured together, so their separate gains are unknown.

| Subject | Option | Judgement |
|---|---|---|
| Limit | The controller recomputes shares | A share stays unused until the next request, and a source sends nothing for a VM that prepares. |
| | **One token bucket on the source** | 9.9 MiB/s of TCP bytes under a limit of 10. 32 MiB at 16 MiB/s take 2.1 s, alone or beside 7 idle VMs. |
| Early writeback | Convergence for every waiting VM | It throttles guests long before they move, and the limit would apply to their ordinary writeback. |
| | **Background flushes, four VMs for each shard** | No new cache state. Once during a drain, because overwritten blocks would take the link from RAM; repeatedly on a rollout's next hosts. |
| Estimate | The median of recent migrations | It knows neither the VM's size nor the link. |
| | A probe in RPC payloads | It would load the shards that serve guests, and measure another path. |
| | **Zeros over memory channels, then a quarter of the dirty data** | See below. |

## Results

docs/concepts/controller.md has the figures and the command. Drains on limited links took 1.01-1.03 times their floor in 7 of 8 runs, and 1.18 in
one, which was not diagnosed. No guest was rewriting its RAM, so the order by dirty rate is unmeasured.

## What missed

- **Estimates for small guests are up to 1.59 times too long.** On the tuning seeds the excess was 103-108 MiB for each guest, whatever
  the link. Resident memory includes QEMU's own, and pages of zeros. Sampling the guest's pages would remove both. It was not tried.
- **Without a link limit, estimates were 0.57-1.30 times the drain**, tuning seeds included. The probe leaves out QEMU's CPU time, and other
  jobs shared the machine.
- **A whole rollout's drains took 1.11-1.55 times as long with dirty caches.** Almost all of the excess is the canary's: 3.0-7.9 s instead of
  1.5-1.9 s. It has no earlier host to overlap with, and the next hosts' writeback probably competes with it. Delaying that was not tried.

## A crash that the benchmark found

Every RAM copy over an emulated link could crash the host. The emulated stream kept a forwarding task on its shard, while the memory channel
moved to a transfer thread. The task now exists only while bytes are delayed, and a stream's header waits for it. Making every first write wait
failed two tests: a large one deadlocked, and the delay lowered the throughput.

# Writeback order across hosts

## Problem

`real-wave.toml` took 1.6 times its floor. In a simulated copy with stand-ins, the busy guest's 64 MiB shared storage equally with
about 100 other logs and converged after 19.5 s, and its RAM copy followed the whole storm. A RAM copy cannot overlap its own writeback,
because QEMU stops the guest whenever the copy has converged.

## Options

Drain time over the floor, simulated. A is half of `real-wave.toml` with sequential data, B the same with half of it scattered. C is seed 16 of
`drain_whole_vms.py`, and D seed 114 of the random fleets. Other changes landed between the rows, and the first two use another seed for A and B.

| Option | A | B | C | D | Judgement |
|---|---|---|---|---|---|
| Before: 8 migrations, and 4 early writebacks for each shard | | 1.24 | 1.36 | 1.46 | |
| 1 slot for each server, shared by the sources | | 1.89 | 1.46 | 1.77 | The guess that few logs saturate storage was wrong. |
| 2 slots | 1.33 | 1.57 | 1.29 | 1.49 | The devices were about 80% busy. K logs on M servers behave like a closed queueing network, at about K / (K + M - 1). |
| 4 slots | 1.22 | | | | |
| 8 slots | 1.20 | | | | |
| All VMs at once | 1.33 | 1.36 | 1.42 | 1.31 | Storage is saturated, but every RAM copy comes last. |
| **8 slots, and priority with up to 8 times the share** | 1.16 | 1.25 | 1.19 | 1.46 | |
| **The same, with 16 slots for a shard instead of 8, and a start every 10 ms for each source** | | 1.27 | 1.22 | 1.29 | |

B fell to 1.17 once the defragmenter yielded to writeback; it had taken up to half of a saturated device. Batch headers are 7% of what remains.
The whole simulated copy went from 1.47 to 1.21.

On ten seeds of `drain_whole_vms.py` that missed the goal or nearly did, these failed and were dropped:

| Option | Result |
|---|---|
| One VM with priority at a time on a shard | One seed improved from 1.29 to 1.20, one worsened from 1.53 to 1.71, and the others changed by at most 0.06. |
| In addition, the weight also against the shard's own flows | The same within 0.04, except 1.82 for the worst seed. |

Starting the migrations of VMs with priority first took one seed from 1.55 to 1.49, and changed 15 others by at most 0.01.
A flush in the guest class would give strict priority without any new mechanism, but it delays other guests' flushes and sends three copies. It was not built.

## Estimates

| Change | Estimate over drain time |
|---|---|
| Resident memory as populated RAM | 1.23-1.59 for small guests |
| **A sample of 1,024 pages** | 0.87-1.03. The sampled size is within 2% of what is sent. |
| **RAM copies follow their writeback** | Five storage-bound seeds went from 0.72, 0.74, 0.80, 0.84 and 0.87 to 0.72, 0.81, 0.94, 0.91 and 1.10. |
| Without a link limit, the probe alone | 0.34 and 0.35: it sends about 5 GB/s and QEMU 1.2, probably because of the destination's page faults. |
| **With the rate of an earlier drain** | 0.82 and 0.59 on the same seeds |

## What still misses

- **A few large logs.** The floor spreads the dirty data over all servers, but a disk of up to 32 GiB is on three. Two such disks that share a server take twice the
  floor of six servers.
- **RAM and storage of equal weight.** The floor is the larger of the two times, and the last VM's copy adds to it.
- **The canary of a rollout.** Its writeback has nothing to overlap with. Writing it back before its drain starts would only move that time out of the figure.

## Measurements that the machine's load spoiled

The ratios of dirty to clean rollouts for seeds 1011 to 1013 were 1.27, 1.38 and 1.74; then 0.50, 0.84 and 0.87; then 0.82, 0.95 and 0.88; and last 0.96, 1.07 and 1.12.
The clean rollouts alone took 14 to 41 s. An estimate from an earlier drain was up to 6.2 times too long when that drain had run on an overloaded machine.
On seven storage-bound seeds from 1204 on, priority improved one from 1.53 to 1.39, worsened one from 1.51 to 1.74, and left five unchanged.

## Rollouts on an idle machine

`measure_scheduling.py rollout 1011 1012 1013 --jobs 3` ran twice at `de2e104`, on 32 cores that ran nothing else. The virtual CPUs waited 154 and 174 s for their host, in runs of 98 s.
Cells are the first run; the second.

| Seed | All drains, clean, s | Dirty, s | Ratio | The canary's drain, clean, s | Dirty, s |
|---|---|---|---|---|---|
| 1011 | 15.28; 13.84 | 13.89; 14.37 | 0.91; 1.04 | 1.43; 1.38 | 1.41; 1.68 |
| 1012 | 11.95; 11.90 | 12.68; 13.12 | 1.06; 1.103 | 1.47; 1.49 | 2.07; 2.63 |
| 1013 | 13.27; 14.28 | 14.57; 14.87 | 1.098; 1.04 | 1.74; 1.72 | 3.18; 2.20 |
