# A run queue for reports, and the limits of one thread

**Problem.** After [the first changes](control-plane-scale.md), five goals at 2,000 hosts were missed narrowly, and a larger wave let reports expire. A run with 3,800 hosts showed that
this was worse than slow: a failover in the wave marked 9 live hosts down, and recorded 8 migrations as failed.

All figures are from `benchmarks/measure_scale.py control-plane` and `perf`, on 32 shared cores with a load average of 15 to 140. "Before" is `09d61b0d`. Wall times vary by a
factor of two there, so each change's own gain is the CPU time of its functions where that was possible.

## Reports

A report has about six steps, and each waited for the backlog of the wave.

| Option | Outcome |
|---|---|
| Reports join the queue of the commits | Not built: after a failover, each step of the first commit would wait for 2,000 complete reports. |
| Start fewer migrations while the queue is long | Not built: it would not cover restarts and repairs. |
| A third queue, with an equal share | **Worse than before.** One failover in a wave of 2,000 hosts marked 99 down. The reports needed more than their share, and the timeout check measured the delay of the wrong queue. |
| A third queue with four times the share, in which the timeout check waits too | Chosen. The two corrections were not measured separately. |

The queues now share time, not steps: a short step of high priority used to be followed by a whole normal one, however long.

| | Before | After |
|---|---|---|
| 3,800 hosts, wave: failed reports; longest time without a run lease | 44,565; 17 s | 0; 1.3-1.4 s in two runs |
| The same with a failover: hosts down; failed migrations; that time | 9; 8; 28 s | 0; 0; 5.5-5.6 s |
| 2,000 hosts, 20 s of overload: hosts down; recovery | 882 and 0; 6.6 and 4.9 s | 0; 0.8, 1.4 and 2.9 s |
| 3,800 hosts, wave: median of `cluster status`; of `vm list` | 0.34; 2.7 s | 0.32; **4.4 s** |

The last row is the cost: the thread now answers the reports that it used to drop. The runs with down hosts also restarted VMs, because a stub server shows every lease as expired.

## The other changes

| Change | Its own gain, at 2,000 hosts |
|---|---|
| The scan looks its logs up in a hash table, in loops that do nothing else, so that cache misses overlap | `check_replicas` and `collect_expectations`: 0.89 to 0.18 s for each scan, or 2.4% of the thread, with the first table (see below) |
| A hash table for the run leases | 0.5% of the thread |
| The search for misplaced logs runs only if their count is not 0 | It took 0.19 s every 30 s, or 0.6% of the thread. |
| No pass over a server's logs while no repair is queued | It took 0.13 s between a failover and the first answer. |
| The client formats a list row by row, and fetches the next page meanwhile | Idle `vm list`: 0.85-1.0 to 0.45-0.53 s |
| `CheckLeader` waits for no commit | Half of the waits of each command and page; not measured alone |
| `vm list` yields after 64 VMs instead of after 32 KiB | In simultaneous runs of three waves, `cluster status` took 0.22-0.38 instead of 0.30-0.37 s, and `vm list` 1.5-2.0 instead of 1.2-1.9 s. |

Together, the idle thread went from 18.1 and 18.3% to 14.0 and 15.6%, and a failover in a wave from 4.1 and 4.7 s to 3.8 to 4.0 s.

**Wrong guesses.** The first hash table held the scan's entries themselves. Its 50 MiB of new pages cost 0.3 s at the start of a term, so it now holds indexes. And yielding within a
page of `vm list` was expected to help only: with parts of 32 KiB, every step of a commit waited for one part, instead of one step for the page.

## What remains missed

| Goal | Limit |
|---|---|
| `cluster status` in 0.2 s and `vm list` in 1 s, in a wave | An answer shows only durable state, so it waits for the queued commits. The stubs' 1,600 concurrent migrations of 1 s keep that queue full: `vm show` takes up to 0.7 s. Answering early was rejected, because a rollout acts on the status. |
| 20,000 restarts within 30 s | The waits take 22 s, which leaves 0.4 ms for each. One takes 1.05 ms, in a flat profile: system calls 13%, the allocator 13%, copies of layouts about 10%, indexes 6%, record hashes 5%. Its three probes of the ownership log are safety checks, and were left alone. The time stayed at 47 to 50 s. |
| 5,000 hosts | The stubs' process has 19,409 descriptors at 3,800 hosts, of 20,000 allowed. A host could close its connection to a standby, but each failover would then begin with a handshake of every node. |

## Independent tests of the overload changes

Real processes with TLS, by an author who had not written [those changes](overload.md).

| Test | Result |
|---|---|
| 150 hosts, 18 servers and 4,500 VMs on four shared CPUs; a wave saturates them, and is cancelled after 40 s | Up to two hosts were down at once. The last migration ended 5 s after the cancellation, and every node stayed up from then on. No handshake was refused. 0.2.0 was not run at this size. |
| The same with 200 hosts and 24 servers, without the cancellation | The wave did not end within 120 s, but at most 6 hosts were down or unhealthy at once. With 0.2.0 on six CPUs, all were. |
| 11,000 clients within a second, each of which abandons an attempt after 2 s | All connected within 11.6 and 14.5 s, with 2.0 and 2.6 attempts each, and about 1.3 ms of the controller's CPU time for each client. |
| 3,000 clients that are silent or send garbage, or 1,500 that stall after their first message | A new client connects in 50 ms, as without them. |
| 3,000 clients that stall after their first message, or 6,000 after one byte | They hold all 2,048 slots until their timeout, and a new client needs 8 s. This is now a known limit. |
| A clone's first reads of its image, also with one server frozen or dead, after a transfer, after the idle connections have closed, and across a restart of all servers | Every read was correct. The slowest took 13 ms, apart from the outage of all servers. |
