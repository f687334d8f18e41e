# A wave on separate machines

**Question.** [On one machine](wave-time-profile.md), all servers shared one disk, which was busy for 95% of the drain, and no RAM crossed a network. Where does
the time of a full wave go when each server has its own device and link, and do the pause and the stalls hold there?

The smallest cluster that answers it has the 40 draining hosts of the real wave, one destination for each, and 12 servers. The 320 other hosts of the fleet take
no part in the wave, and have run on one machine.

**Answer.** The drain takes 1.7 to 2.3 times the limit of the servers' links. Nothing is saturated on average: sources wait for writeback. The long tail and the slowest
1% of the pauses are on machines whose CPUs the hypervisor gave to other tenants.

## Method

Commit `ef7d6988`, mutual TLS, all nodes declared `physical`, on 93 virtual machines: 80 hosts with 2 cores, 12 servers with 4, and one with 8 for etcd, the controller
and the benchmark. Traffic runs through tunnels on the machines' own cores, with a round trip of 2 ms or more. The scenario is `scenarios/separate-machines.toml` with
`memory = "1MiB"` for the draining class instead of `precopy_duration`. The last column adds 160 Linux guests of 256 MiB under software emulation. Each machine
recorded `/proc/stat`, `/proc/net/dev` and `/proc/diskstats` every second.

**Scaled down:** a VM has 5 MiB of dirty data instead of 2 GiB, and 1 MiB of RAM instead of 7 GiB. There are 12 servers instead of 40.

The limit is 3 replicas x 12.5 GiB over 12 links of 260 MiB/s. That rate is the median of the servers' best 2 s in runs 1, 3 and 4; the links were not measured alone, so the
true limit may be lower. Each run moved every VM at its first attempt, with 0 violations.

| | Run 1 | Run 2 | Run 3 | With Linux guests |
|---|---|---|---|---|
| **Drain time, s**; the limit is 12.3 | 24.6 | 28.1 | 20.4 | 21.1 |
| Over the limit | 2.0 | 2.3 | 1.7 | 1.7 |
| **Hosts that finished a phase for all VMs: 50% / 90% / last, s** | | | | |
| prepare | 15.1 / 17.7 / 23.7 | 21.9 / 25.3 / 27.1 | 13.5 / 16.3 / 20.1 | 14.9 / 18.4 / 20.5 |
| converge | 16.7 / 18.8 / 24.4 | 24.4 / 26.3 / 28.0 | 14.5 / 16.9 / 20.2 | 16.4 / 19.0 / 20.9 |
| admit to commit | 16.9 / 19.0 / 24.6 | 24.6 / 26.5 / 28.1 | 14.6 / 17.1 / 20.4 | 16.6 / 19.3 / 21.2 |
| Long tail, s | 5.6 | 1.6 | 3.3 | 1.9 |
| **One migration: p50 / p99, ms** | | | | |
| prepare | 19 / 93 | 17 / 77 | 18 / 84 | 36 / 342 |
| converge | 1,030 / 9,565 | 1,518 / 15,465 | 1,165 / 8,040 | 872 / 6,214 |
| admit, with the copy of RAM | 117 / 478 | 115 / 317 | 117 / 388 | 136 / 5,177 |
| release, with the final writeback | 0.1 / 13 | 0.0 / 17 | 0.1 / 9 | 0.0 / 10 |
| commit | 9 / 41 | 8 / 48 | 9 / 46 | 15 / 68 |
| Pause: p50 / p99 / maximum | 13 / 49 / 130 | 11 / 60 / 187 | 12 / 52 / 182 | 20 / 101 / 190 |
| The same between hosts that lost under 10% of their CPU time, on the hosts' clocks | 10 / 31 / 77 | 9 / 34 / 60 | 10 / 24 / 56 | 17 / 83 / 131 |
| **Until 90% of the hosts had finished; means over the machines** | | | | |
| Source: % of its cores computing; stolen | 29; 11 | 25; 10 | 33; 10 | 47; 11 |
| Source: sending, MiB/s | 55 | 39 | 63 | 79 |
| Source: % idle, waiting in `converge` | 60 | 65 | 57 | 42 |
| Destination: % computing; stolen | 18; 8 | 16; 9 | 18; 9 | 66; 6 |
| Server: % computing; stolen (the worst server) | 47; 12 (33) | 40; 14 (45) | 50; 8 (18) | 52; 7 (20) |
| Server: receiving, MiB/s | 172 | 126 | 192 | 178 |
| Server: % of the time with a request on its disk | 43 | 40 | 43 | 44 |
| Controller's machine: % computing | 15 | 10 | 14 | 9 |
| **The last hosts** | | | | |
| End of the first host, s (% stolen) | 11.9 (0) | 15.0 (1) | 11.8 (4) | 11.9 (5) |
| % stolen on the last four | 45, 55, 52, 59 | 22, 30, 46, 39 | 21, 24, 50, 44 | 41, 42, 41, 34 |

## Why the last were last

Every host had the same work, and there was no fault. The last ones were slower machines: they lost 21 to 59% of their CPU time, against a mean of 10%. The same two were last in
runs 1 to 3. In those runs, 23 to 25 of the 26 longest pauses had a host that lost over a quarter of its CPU time in those 2 s; the median migration's worse host lost 7 to 14%.

## What stands between the result and the limit

- The drain time follows the slowest server: 20, 25 and 28 s with 18, 33 and 45% stolen there. That fits writeback that waits for all three replicas of logs that are spread evenly,
  but four runs do not prove it.
- The windows take scheduling delay for queueing, so a host with stolen CPU time sends at half the rate of the others, with idle cores.
  [A higher delay target](windows-on-separate-machines.md) buys drain time with pause time, and the pause matters more.
- The devices are no limit here. The one machine's result was a property of its shared disk.

## After the changes to scheduling, the relay and the flow control

**Question.** On one machine, the shared disk varied more than those changes. Do they change the pause or the drain time when each server has its own device and link?

Another 93 machines ran two clusters side by side, one of `ef7d6988` and one of `937e8a76`, of which one at a time had load. The order was new, old, new, old, old, new.
All six runs had 0 violations and left no VM behind.

| Runs 1, 2, 3 | `ef7d6988` | `937e8a76` |
|---|---|---|
| Drain time, s | 38.1, 28.2, 41.9 | 55.3, 33.5, 88.5 |
| Pause p50, ms | 17, 14, 15 | 17, 15, 19 |
| Pause p99, ms | 74, 50, 49 | 88, 60, 101 |
| Longest pause, ms | 206, 155, 107 | 275, 199, 260 |
| Longest stall of a migrating guest, ms | 154, 114, 225 | 244, 294, 2,070 |
| Aborted attempts | 0 | 0, 0, 2 |
| % of CPU time stolen on the worst server | 54, 22, 19 | 62, 32, not evaluated |

**The new build was slower in every pair, but the series is flawed.** Its first two runs had more stolen CPU time. No run's data was deleted before the audit, so both clusters
filled the same disks: the third pair ran on nearly full ones, and a seventh run, with Linux guests, was refused because servers were full.

**Question.** Is the slowdown real, and is it in the servers or in the hosts? A third of the wave has the same load on each server: 12 sources, 12 destinations and 4 servers, with
empty disks for each run.

The mixed variant has the new controller and hosts with the old servers. Each run had a slot of 62 s, which was too short: three drains were cut off, most runs ended before their pauses
were reported, and none was audited. The time until 90% of the VMs had moved is interpolated between progress lines 5 s apart.

| Three runs each, in rotating order | Old | New | Mixed |
|---|---|---|---|
| Until 90% of the VMs had moved, s | 19.7, 27.8, 24.3 | 38.1, 25.0, 23.4 | 25.5, 27.3, 25.5 |
| Mean % of CPU time stolen on the servers | 13, 21, 17 | 30, 21, 15 | 12, 22, 20 |
| Whole drain, s | 22.5, 39.6, 31.8 | over 41, 42.1, 35.4 | over 41, 34.9, over 41 |

**Answer, in part.** Up to 90%, the time follows the stolen CPU time, and no build differs. The tail was longer with the new hosts in five of six runs, with either kind of server.
The first suspect, the servers' lower estimate of the fixed cost, is therefore unlikely. The hosts' changes to the admission and to the scheduling of RAM copies were not tested apart.

## The cause of the longer tail

| Suspect | Finding |
|---|---|
| The admission's term for a long queue (`d1bafcc3`) | A stand-in reports an empty queue, so the term is 0 in this wave. |
| Equal time for the two run queues (`448edf50`) | Only the controller has tasks of high priority. |
| **The scheduling of RAM copies** | One stall lowered a host's estimate of its link for the life of the daemon. |

A copy reports what it has sent in the last 100 ms, so a guest with 1 MiB cannot show more than 10 MB/s. Normally it ends before the 150 ms after which a sample may lower the estimate. A stalled one did not.
In a source's log, the estimate went from the assumed 125 MB/s to under 1, and then stayed at 8 to 10. At that rate the copies no longer counted as short, and their dirty rate of 1 MiB/s
exceeded 3% of the link, so they ran one at a time. Each host can enter that state, and none leaves it, which fits a third run that was the slowest.

A copy that is too short to be scheduled now reports no rate. To reproduce stolen time, two sources drained 64 stand-ins each, with 1 MiB of RAM and 2 MiB dirty, on 6 cores of an idle EPYC.
`SIGSTOP` held the daemons of one source and one destination for about 45% of the time: mostly for 8 ms, and in 3% of the stops for 150 to 250 ms. Each round gave the three builds the same stops. No run had a violation.

| Rounds 1, 2, 3 | `680597bf` | `09d61b0d` | With the fix |
|---|---|---|---|
| Drain, s | 4.7, 4.9, 6.1 | 8.5, 8.8, 8.8 | 4.8, 4.8, 5.9 |
| `admit` p50, ms | 145, 141, 149 | 173, 172, 182 | 153, 154, 155 |
| CPU time of the hosts, s | 6.9, 7.1, 7.4 | 9.0, 9.2, 9.3 | 7.6, 7.8, 8.2 |
| Pause p50, ms | 5, 6, 5 | 5, 6, 6 | 5, 5, 5 |
| Pause p99, ms | 37, 47, 235 | 42, 67, 72 | 39, 200, 34 |

**Wrong guess:** that any loss of CPU time would show it. With stops of the same total length but rarely above 150 ms, the estimate never changed.

**The pause's regression did not reproduce.** A pause that meets a stop lasts as long as the stop, in every build. Without stops, on 3 saturated cores, the p99 was 63 and 70 ms at `680597bf`, and 74 and 68 ms at `09d61b0d`.
On the separate machines, both runs of the new build whose stolen time was evaluated had more of it than their partners. The fix was not measured there.

A guest of a few MiB, just above the limit for a short copy, can still leave an estimate that is too low, until a larger guest is copied. Real guests are large enough to correct it.

## Earlier waves

One audited run each, on the same layout, of a build from before the catalog. Storage was ext4 on a loop device. Bold figures missed their goals.

| Wave | Pause p50 / p99 / max, ms | Goal | Drain, s | Longest stall: migrating, bystander, ms | Read and flush ratios |
|---|---|---|---|---|---|
| Without RAM | 12 / 39 / **141** | 15 / 40 / 100 | 24 | **190**, **130** | 0.9, 1.3 |
| With 1 MiB of RAM for each VM | 17 / 57 / 92 | 25 / 100 | 25 | 91, **179** | 1.2, 1.7 |
| Without RAM; one server is frozen 5 s into the drain | 15 / 43 / 71 | p99 60 | 42 | 84, **106** | 0.7, **2.5** |
| Without RAM; a lost server's 1,500 small replicas are rebuilt during a third of the drain | 14 / 43 / 97 | p99 1.5 times a plain wave's | 29 | **115**, **123** | 1.4, **2.3** |
| With RAM, and 160 Linux guests of 256 MiB | 25 / **124** / 246 | 25 / 100 | 34 | **292**, **140** | **2.6**, **3.1** |
| Its stand-ins | 24 / 102 / 246 | | | | |
| Its Linux guests, which have no network device and are timed by their hosts | 80 / 174 / 185 | | | | |

The first two rows, the third, and the rest ran on three different sets of machines. On the last, a plain wave had a p99 of 45 ms on the hosts' clocks.
With Linux guests, emulation kept the destinations' cores 76% busy. In the first row, the network and the sync make up the pause:

| Part | `stop` | `flush` | `transfer` | `peer_round_trip` | `load` | `storage_round_trip` | `storage_sync` | `resume` |
|---|---|---|---|---|---|---|---|---|
| p50 / p99, ms | 0.3 / 4.3 | 0.0 / 0.3 | 0.0 / 0.7 | 2.9 / 16 | 0.2 / 4.0 | 3.4 / 15 | 2.4 / 9.5 | 0.4 / 8.5 |
