# Fast writers on slow links

## Problem

Guests that write faster than their host's link stalled for 190 to 360 ms during a drain, and the drain took up to 6 times its floor. A trace of
each host's bytes by class, and of each throttled reply, separated the causes. All figures are simulated, one run each, without RAM unless stated.
"Repro" is two guests on each of two hosts that write 1 MiB at a time, 30 times a second, over 40 MiB/s. The numbers are seeds of the random fleets.

The roofline of the pause is one copy of one write: 25 ms for 1 MiB at 40 MiB/s. The guest waits for it either before the stop or after it.

## The simulator's link was wrong

Its shared queue delayed a connection in proportion to the part of its socket buffer that it used. Small windows therefore exceeded the link's rate
until a virtual backlog of over 100 ms had built up, which the next large message paid. With RAM, 6 of 21 fleets had pauses over 240 ms, and one left
VMs behind. Capped links now use the daemons' own emulation, which queues each connection separately. The first row below has that link.

## Each change

Each row adds to the one above. Cells are the longest stall of a migrating guest in ms / the drain over its floor.

| Change | Repro | 2012 | 2019 | 2010 |
|---|---|---|---|---|
| None | 205 / 6.5 | 281 / 2.84 | 210 / 6.17 | 249 / 1.69 |
| 1. Warming does not wait for blocks that were written during the migration | 233 / 5.8 | 281 / 2.58 | 173 / 1.90 | 249 / 1.60 |
| 2. Disks that outrun the throttle converge one at a time | 259 / 7.7 | 91 / 1.72 | 80 / 1.47 | 249 / 1.60 |
| 3. Large flushes are forwarded | 169 / 3.7 | 128 / 2.74 | 80 / 1.43 | 119 / 1.58 |
| 4. The next disk waits for the handoff; a FUA write is split into records | 141 / 3.4 | 80 / 1.68 | 80 / 1.43 | 117 / 1.59 |
| 5. Lowest rate 0.25 instead of 0.5 | 100 / 2.4 | 80 / 1.70 | 80 / 1.42 | 119 / 1.32 |
| 6. Lowest rate 0.35; a gap of 1 ms after a large write's commit | 80 / 2.5 | 80 / 1.55 | 80 / 1.40 | |
| 7. A flush raises the priority of payloads that wait for their window; they wait for final passes | 80 / 2.5 | | | 94 / 1.39 |
| 8. A forwarded flush overtakes no append | 150 / 2.4 | | | 90 / 1.40 |

1. A fast writer has read most of its blocks at some time. Each commit queued them again, so warming took a quarter of the link until the converge timeout.
2. At one reply every 80 ms, two such guests add 25 MiB/s. With a smaller share they made no progress, and after 10 s the throttle spaced their replies further.
3. The admission's flush, and each FUA write, sent three copies and cancelled the forwarded writeback ahead of it. [The earlier attempt](flow-control.md#what-failed)
   failed because pings waited behind the payload. This one keeps payloads off the connection of the pings.
5. The lower rate shortens the time for which the guest is slow. At 0.25 and at 1/3, four outstanding writes of 128 KiB on 16 MiB/s took 134 and 101 ms each.
6. The commit that emptied the cache also released the next reply, so admission stopped the guest just behind a new burst of writes: pauses of 100 to 128 ms.
7. With RAM, the pause p99 of seed 1 fell from 192 to 30 ms. Each log had a payload waiting for its window.
8. With RAM, seed 111 had two aborts at the pause deadline, and now has a p99 of 110 ms. The overtaken appends were sent again with their payloads,
   on the connection of the pings. The repro's stall of 150 ms is not in the drain: a guest that has arrived writes with FUA, and its new host
   has not yet learned that its link is slow.

## What failed

- **Never permitting more than the measured rate** during convergence changed nothing beyond the noise.
- **7/8 of the rate for large writes**, to make the gap of change 6. After a burst the reply was due before the commit, so the gap vanished.
- **The gap without a minimum interval.** A guest that submitted nothing got all its 64 replies at once, and the repro's drain took 172 s.

## Not built

- **Holding writeback during every large flush.** It would give a flush the whole link, but a guest that flushes continuously would stop the drain.

## Real processes

The repro ran four times with RAM, on an overloaded machine. The drain took 24, 25, 25 and 43 s, the pause p99 was 290 to 358 ms, and the longest stall 365 to 658 ms.
The stop and the final flush of the fast writers took 32 to 112 ms together. Up to 275 ms followed the commit, in the read and write of the resume. The guest then submits
64 writes of 1 MiB from its backlog, so the likely cause is their generation and the destination's page faults. That was not profiled.

At `de2e104`, it ran three times on an idle machine with 32 cores. The pause met the promise, and every run failed the scenario's limit of 100 ms for a stall.
The stalls were not traced.

| Seed | 3880347044 | 547669027 | 4010687445 |
|---|---|---|---|
| Pauses of the four fast writers, ms | 17, 66, 112, 150 | 48, 52, 90, 129 | 56, 56, 95, 96 |
| Longest `stop`, `flush`, `resume`, ms | 54, 25, 107 | 77, 52, 15 | 50, 44, 23 |
| Longest stall, migrating / bystander, ms | 202 / 230 | 105 / 146 | 144 / 67 |
| Drain, s; the floor is 8.2 | 19.8 | 22.4 | 21.4 |
| Requests of migrating guests, completed over offered | 93% | 91% | 90% |

The scenario, for `handoff bench run`:

```toml
[fleet]
hosts = 6
storage_servers = 3
precopy_duration = "2s"

[fleet.host]
cache_size = "2GiB"
link_bandwidth = "40MiB/s"
link_delay = "300us"

[fleet.storage]
device_bandwidth = "90MiB/s"
sync_latency = "800us"

[run]
warmup = "8s"
cooldown = "8s"

[[vm]]
name = "ingest"
count = 4
hosts = "0-1"
working_set = "160MiB"
rate = 30
queue_depth = 64
read_share = 0.05
sequential_share = 1
sizes = { "1MiB" = 1 }
flush_interval = "never"

[[vm]]
name = "web"
count = 60
working_set = "4MiB"
flush_interval = "1s"

[[move]]
drain = "0-1"

[expect]
"all_guests.longest_stall_ms" = { max = 100 }
"vms_left_behind" = { max = 0 }
```

## The first large flush on a destination

It is the repro's remaining stall: three copies of two FUA writes of 1 MiB, each within the initial window of its path. With RAM, the longest stall in ms:

| Initial window of a flush | Seeds 1 to 3 | Seeds 4 to 6 |
|---|---|---|
| 1 MiB (kept) | 147, 156, 167 | 81, 80, 225 |
| 512 KiB | 152, 106, 113 | |
| 256 KiB | 80, 99, 98 | |

Only seed 1 at 1 MiB was traced, with and without RAM. The small window did not help the random fleets 4002 and 4012. A window returns to its initial size after 500 ms without traffic,
so it would add about two round trips to most large flushes on fast links (calculated). Starting small only on a new path would avoid that, and was not built.
