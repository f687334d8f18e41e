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

## Not built

- **Placement from a sample of hosts** has constant cost. But the emptied hosts of a rolling patch are adjacent by name, and
  most windows would miss them. The full scan is 5% of the controller's cost of a migration at 2,000 hosts.
- **Opening the guest and bulk connections on first use** would defer two thirds of the handshakes at boot, but into a
  guest's first flush or into a drain.
- **Placing a host's ownership logs on few servers** would lower the heartbeats only until its VMs migrate.

## Scaling the storm down

The plan was to divide the data and the bandwidth, and to show that the result does not depend on the divisor. It does
([figures](../docs/scale.md#the-5-tib-storm)): with a floor of 1 s, the drain takes 1.64 times the floor at 0.5 MiB per VM and
1.09 times at 16 MiB. Those runs also differ in fleet size, because 400 hosts with 16 MiB per VM would need over 200 GiB, so
they do not separate the fixed cost of a migration from the imbalance between 40 servers.
