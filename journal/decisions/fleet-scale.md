# Costs at fleet scale

## Problem

The first run of `kiwara.toml` (5c1f554, a quiet 32-core machine) had no violation, but it logged 13 timeouts of storage
probes and 143 of host reports, and used 894 CPU seconds in storage and 1,059 in hosts. Comparing the replicas took 74 s,
and write amplification was reported as 1.5 with three replicas. Pause was 39 ms at p50, 93 ms at p99 and 1,086 ms at most.
Nothing had run at 2,000 hosts.

The figures below are from a machine with a load average of 50 to 200, so CPU times are more reliable than durations.

## Where the CPU went

`perf` on a quarter of that fleet, in cores:

| Step | Storage | Hosts | Largest parts |
|---|---|---|---|
| Boot | 1.6 | 1.9 | libcrypto 30%, kernel 30% |
| Warm-up | 0.55 | 0.73 | Kernel 38%; the periodic report was 10% of storage |
| Drain | 1.75 | 2.6 | Kernel 35%, libc 15%; no function of ours above 2% |

The wrong guess was heartbeats and idle disks. Neither was prominent in the profile: the steady cost is system calls,
wake-ups and allocation for many small messages.

## TLS handshakes

Both kinds of timeout occurred only while nodes connected. A test with 400 hosts and one VM each opens 7,200 connections:

| Variant | Boot | CPU of storage and hosts | Probe timeouts | Report timeouts |
|---|---|---|---|---|
| Handshakes on the shard, two runs | 9.6, 9.6 s | 88, 78 s | 435, 108 | 0, 0 |
| On one worker thread per shard | 9.2 s | 87 s | 1,747 | 214 |
| On up to four | 8.3 s | 91 s | 760 | 0 |
| On up to four, with P-256 key exchange, two runs | 3.8, 3.8 s | 44, 41 s | 0, 0 | 0, 0 |

A worker thread alone made the timeouts worse, because the requests that timed out were those of the new connections. It
stays, so that established connections do not wait behind handshakes; that gain was not measured separately.

The root cause showed as generic big-number functions in the profile, although P-256 has its own assembly code. The
machine's OpenSSL configuration lists P-384 first for key exchange, and OpenSSL 3.0 has no fast code for it. The daemons now
name their group as they name their cipher. The certificates and the cipher have 128-bit strength anyway. The price is that
a newer OpenSSL's post-quantum groups are not used until the list is changed.

## Other changes

| Change | Before | After |
|---|---|---|
| The storage report keeps counts instead of visiting each replica every second | 2.1 ms per shard with 1,800 replicas | 0.1 ms |
| A listing has 128 logs per page instead of 4,096 | Longest shard iteration 13 ms | 1.5 ms |
| Placement skips hosts that cannot win | Dry run of 2,560 VMs: 98 ms | 39 ms |
| The cluster status looks up no server while all are up | 52 ms | 17-24 ms |
| The replica scan uses a hash table | 1.3 s | 0.7-1.0 s |
| An ownership log is on the shard of its first data log | 163,000 connections | 154,000 |
| Unused connections are closed | Kept for the life of the process | Not measured; one wave does not show it |

These are CPU times of `scale_simulation --hosts 400`. The machine's load fell between the runs, which alone lowered other
steps by 15 to 35%, so the gain of the replica scan is uncertain.

Write amplification was divided by the guests' bytes, which include overwrites that the cache absorbs. It is now divided by
the bytes written back. The comparison of replicas ran 16 logs at a time for any pool, and now runs 6 per server. About half
of its time is the floor set by the scenario's device limit.

The new log IDs changed the timing of a fault test, which then failed with a guest request of 756 ms. A server with a
stalled device answers pings but stops granting credit, and writeback waited up to 2 s for it. A shard that has accepted no
append for 250 ms is no longer awaited. A guest at its dirty limit can still wait that long.

## Result

`kiwara.toml` on a quiet machine, one run each. The later commit also has new flow control and payload forwarding, so the
differences are not those of the changes above alone.

| | 5c1f554 | 101e3b7 |
|---|---|---|
| Probe and report timeouts | 13, 143 | 0, 0 |
| Pause p50 / p99 / max | 39 / 93 / 1,086 ms | 21 / 83 / 188 ms |
| Drain time; the floor is 33 s | 54 s | 80 s |
| Bystander flush p99 during the drain | 361 ms | 377 ms |
| CPU seconds of storage and hosts | 894, 1,059 | 797, 1,136 |
| Comparison of the replicas | 74 s | 13 s, after the servers' restart that the benchmark now makes |

The cause of the longer drain has not been found. The guest stall of 1 s in the first run was not traced either: the
longest stall is still 578 ms.

## Quadratic work in the controller

From 400 to 2,000 hosts, the controller's CPU for a drain grew 14 times, for a dry run 22 times and for a scan 7.8 times.

| Cause | Change |
|---|---|
| Placement visited every host for each VM. | Each drain keeps the hosts sorted by rank, once in all and once for each base image, and sorts a changed host again before the next choice. A test compares 48,000 choices with a brute-force search. |
| Each event made the drain scheduler visit every draining host. | It visits the hosts that changed or whose timer expired. |
| A scan made four tree lookups and copied two protobuf messages for each replica. | It builds one flat array, and listings are plain structs. |

| CPU seconds in the simulator | 400 hosts, before | After | 2,000 hosts, before | After |
|---|---|---|---|---|
| Dry run | 0.054 | 0.045 | 0.85 | 0.49 |
| Drain | 1.34 | 1.34 | 16 | 9.6 |
| Replica scan | 1.31 | 0.40 | 10 | 5.7 |

Each is one run. The figures of 2,000 hosts before are from an older commit, and the drain after includes the
[staggered starts](drain-scheduling.md), which make it three times as long. Placement and the scheduler were not measured apart.

The wrong guess was that these changes would bring the growth near 5. The simulator is a poor instrument for that: unchanged
linear work grew 4.6 to 5.2 times in the earlier pair of runs and 7.3 times in this one, and `malloc` leads its profile. The
scan grew 14 times there and 5.6 times in a real controller, and placement alone takes 8 µs of the dry run's 39 µs per VM. The
shared heap is the likely cause of the difference, which was not confirmed by a profile at 2,000 hosts.

## Counting instead of timing

The machine has no hardware counters, so a build with `-fsanitize-coverage=trace-pc` counts each node's basic blocks. From 400 to
2,000 hosts, the scan's count grew 5.0 times while its CPU time in the same runs grew 5.4 to 6.3 times, and 12 times with glibc's allocator and small pages.
The growth of 14 was the simulator's memory, not the controller. The dry run grows 5.9 times, which fits its logarithmic rankings.

Reading the code for loops over all servers found two costs that were quadratic:

| Cause | Change | Gain |
|---|---|---|
| Each replica of a new log compared every server. | It compares 32 consecutive servers from a random ID, and more only until one is up and not full. 300 servers of three sizes stay within 3% of their share. | A replica set among 40, 200 and 1,000 servers: 3.9-4.4, 21-23 and 127-135 µs before; 3.3-3.8, 3.8-4.5 and 4.5-4.9 µs after (three alternating runs). |
| Each server's report compared its name with every server's. | An index by name. | Not measured alone; it was 40,000 comparisons a second with 200 servers. |

The sample's price is that a new, empty server fills more slowly in a large pool. A rebalance still compares every server.

## Not built

- **Placement from a sample of hosts** has constant cost. But the emptied hosts of a rolling patch are adjacent by name, and
  most windows would miss them.
- **An index of the storage servers.** Their rank has a random term that is drawn for each choice, so a sample is used.
- **Putting a disk's logs on the same servers** would divide its connections by 3, and its bandwidth and rebuild sources too.
- **A longer heartbeat interval** would leave fewer attempts within a lease. A server gets at most 1,800 a second.
- **Opening the guest and bulk connections on first use** would defer two thirds of the handshakes at boot, but into a
  guest's first flush or into a drain.
- **Placing a host's ownership logs on few servers** would lower the heartbeats only until its VMs migrate.

## Scaling the storm down

The plan was to divide the data and the bandwidth, and to show that the result does not depend on the divisor. It does:
with 40 hosts and an equal floor, the p99 pause is 80 ms at 4 MiB per VM and 25 ms
at 16 MiB.

Simulated files now store arithmetic progressions of words as such, which covers padding and most of each sector that the oracle
generates. It is lossless, so the oracle is unchanged, and a run printed the same simulated figures before and after. With 1.5 GiB dirty,
memory fell from 8.5 to 4.4 GiB, and a fleet of 400 hosts with little data from 7.4 to 5.1 GiB.

The divisors have been removed: [elided payloads](elided-storm.md) replace them.
