# What separate machines found

One machine cannot lose a page cache, resolves no host names, and has one latency for all paths. The runs in
[docs/multi-machine.md](../../docs/internals/verification.md#power-loss-on-separate-machines) were meant to find what that hides.

## Fault runs

We expected power loss to expose a missing sync of a directory, the identity file or the index. It did not.

| Commit | Faults from outside | Process faults and clock steps | Migrations | VM restarts | Violations |
|---|---|---|---|---|---|
| da8eab7 | 27 drawn at random, 4 of them power loss of all storage | 78 | 10,185 | 358 | 0 |
| be76e20 | Scheduled: a destroyed server; power loss of all storage around its rebuild and during a rebalance; of everything, with packet loss and capped disks; partitions between roles | 87 | 13,490 | 419 | 0 |
| f6e071a | A similar schedule, plus power loss of single machines and a partition between storage servers | 85 | 11,665 | 398 | 0 |
| 56cf0ef | One schedule for this row and the next three, with other targets: 6 power losses, 7 partitions, a frozen host and a destroyed server | 111 | 12,954 | 533 | 0 |
| 1628c1d | | 106 | 11,697 | 674 | 0 |
| 4d123a0 | | 117 | 9,645 | 612 | 0 |
| 56fa803 | | 127 | 11,021 | 493 | 0 |
| 12d05ee | 7 power losses, 9 partitions, a frozen host and a destroyed server; handoffs in one and in two steps | at least 117 | 14,559 | 556 | 0 |

The four runs from 56cf0ef to 56fa803 had p99 pauses of 44 to 66 ms.
They have the log writes with `RWF_DSYNC`, the handoff without a release record, and the new credit pacing, TLS
record layer and drain scheduler. They found no defect. This power loss keeps direct writes, so it would not expose a missing
`RWF_DSYNC` on an overwrite; that needs the simulator.

The audit needs the cluster, so the histories (up to 60 MiB here, 278 MiB for the large fleet) were copied to one of its machines.

## Power loss after the rewrite of quarantine and recovery

The witnesses, index recovery, catch-up and space accounting had met only simulated power loss. This power loss keeps `/dev/shm`, which a real
one clears, so the restart deleted the boot records in some cases and kept them in others. As a control, a line appended to a file after its last
sync read back as zeros. The programs were built with `-O1`.

| Commit, seed | Power losses: one server; all servers; one host | Other faults | Migrations | Reads | Violations |
|---|---|---|---|---|---|
| 758be40, 21 | 17; 15; 6, drawn at random | | 3,411 | 260,963 | 0 |
| 758be40, 22 | 0; 4; 0 | 3 servers not returning, 1 destroyed; all hosts once | 3,493 | 296,009 | 0 |
| 352f8d9, 23 | 0; 1; 0 | 1 server not returning; no drains | 1 | 72,245 | 0 |
| 352f8d9, 24 | 2; 9; 0 | 2 servers not returning, 3 partitions, capped disks; all hosts once | 2,373 | 234,036 | 0 |
| 86ea0da, 25 | 5; 7; 1 | 2 servers not returning, 1 destroyed; all hosts once | 3,387 | 326,210 | 0 |

Seen and not changed:

- With seed 22, one guest stalled for 30.0 s. All servers lost power and their boot records during its acquire phase, and one stayed away. The source
  aborted and had to reacquire at e+2. That is an election, in which unconfirmed replicas count only if every member votes, so it ended only when
  `storage_down_timeout` expired. With the default, that would be 10 minutes. Guests that still owned their disks confirmed the replicas with their appends.
- We expected guests to stall on logs without appends as well, such as a base image's. With seed 23, up to 14 logs counted as unavailable, and 5 until the
  server was lost, but no guest stalled for longer than the outage.
- During a rebuild or a rebalance, `repairing_log_count` reached 228 with 188 logs.

## Defects

| Defect | Found by | Fix |
|---|---|---|
| Every command took 3.1 s, and the first election 9 s. gRPC's c-ares resolver waited for DNS although the names were in `/etc/hosts`. A DNS outage would have slowed failovers. | The first run with host names and no DNS server | gRPC uses `getaddrinfo`, like all other connections: 0.07 s. Resolving once ourselves would have lost re-resolution. |
| Admission measured storage, but not the path to the destination. In a rollout of 400 hosts, 151 of 14,709 pauses reached the deadline, all in the acquire phase, and p99 was 302 ms: above the promise. | The rollout. Most aborts were between three pairs of machines, where 18 draining hosts shared one tunnel. A single wave, which spreads over all destinations, had 1 abort. | The estimate includes 2 round trips, measured by the cache updates that already flow. With a 200 ms path in the simulator, the guest paused for 402 ms; now it keeps running until the path recovers. The repeated rollout, which also had the new storm controls, had 6 such aborts and a p99 of 208 ms. |
| `bench run` treated VM restarts as errors unless it had injected the fault itself. | Planning the first run | `run.external_fault_duration` |

A rebalance that a power loss of all storage interrupted stopped after 2 replicas. Since 3c00edc it resumes: in the three runs
where we listed the servers afterwards, the power loss came 3 s after its start, and each server ended with 222 to 225 replicas.

Seen and not changed:

- In the last five runs, 27 to 138 migrations were refused because the source did not have the VM, presumably just after a
  host restart. Each uses one of a drain's attempts.
- The admission budget starts at 20 ms, which is less than the median pause on this network. The median migration of the
  wave spent 125 ms in the admit phase, and 510 ms at first. A budget that starts from recent pauses should shorten the drain.
- The audit reads through the controller, at 30 to 55 MB/s here.

## The wave

| | a4dab94 | With the storm controls of e4bbf59 and the admission fix | 4d123a0 |
|---|---|---|---|
| Storage servers | 24 | 23; one machine had been lost | 24 |
| Pause p50, p99, max | 54, 123, 263 ms | 37, 85, 139 ms | 26, 63, 89 ms |
| Release, acquire, commit at p50 | 13.7, 19.5, 17.2 ms | 8.8, 13.4, 11.9 ms | 0.03, 13.0, 11.4 ms |
| Drain | 28.2 s | 23.7 s | 19.5 s |

Each is one run, so the changes' shares are unknown. The last run also had other machines, whose median round trip under load
was 2.6 ms instead of about 4 ms. Its median pause fell by about the length of the release phase, which no longer commits a
record; acquire and commit hardly changed.

Its drain took 1.8 times the floor. The devices' cap is 1,440 MiB/s in total. They wrote 920 to 1,290 MiB/s from the second to the
16th second, of which about 120 MiB/s was the load before the wave. 38 of the 40 hosts were empty between 14 and 18.5 s. The
[later profile](multi-machine-drain.md) explains why the devices stayed below their cap.

## The patch night

| 10 waves with returns | 7dd1f62 or earlier | 4d123a0 |
|---|---|---|
| Draining hosts per 8-core machine | 18 | 2 |
| Duration | 252 s | 90 s |
| Migrations completed; aborted | 23,981; 42 | 24,000; 0 |
| Pause p50, p99, max | 46, 171, 575 ms | 26, 62, 243 ms |

The columns do not isolate the code. The earlier run followed a rollout in the single wave's fleet, and numbered the hosts machine
by machine; the later one ran `rolling-patch.toml`, and numbered them round-robin. The pause of 243 ms spent 222 ms in the
acquire phase, for an unknown reason. The next longest was 112 ms.

## Throughput

The first uncapped runs gave 61 MiB/s on 3 servers and 1,331 MiB/s on 24, or 270% of linear. Plain TCP between the same machines
varied from 40 to 224 MB/s, and two of the first three pairs were slow. Equal device caps below the slowest tunnel made the
comparison meaningful. A run with 12 servers lost a machine for good, so its replicas could not be compared, and it is omitted.
