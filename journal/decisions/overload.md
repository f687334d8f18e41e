# Overloads that feed themselves

**Problem.** A wave that saturated one machine with 200 real hosts caused 7,500 cancelled TLS handshakes a second, and that went on for 80 s after the drain had failed.
A listener cancelled its oldest handshake beyond 1,024. A client abandoned its own after 2 s, retried within 10 ms, and closed a connection after 1 s of silence.

## Handshakes

11,000 clients connect within a second to a controller with two CPUs. They are a script that behaves like the old client: it abandons an attempt after 2 s, and never
backs off. So this is the gain of the server's change alone. One run each, on a machine with a load average of 75 on 32 cores.

| Server | Connected | Time | Attempts | Cancelled | Controller CPU |
|---|---|---|---|---|---|
| Cancels the oldest handshake | 4,224 | stopped at 40 s | 51,563 | 38,571 | 27.8 s |
| Queues them, newest first, and skips closed ones | 11,000 | 15.9 s | 21,037 | 0 | 13.9 s |

The remaining extra attempts are those that the script abandons while they wait, which cost the server no computation. These options were rejected by reasoning:

| Option | Why not |
|---|---|
| Refuse at once at the limit | Clients of 0.2.0 retry within 10 ms, so the refusals would take the event loop. |
| A first-in, first-out queue | Its delay grows to the client's timeout, and every handshake then starts just before it is abandoned. |
| Stop accepting | The kernel's backlog is such a queue. |
| A few slots for whole handshakes | A few stalled clients would hold them. Only the first step takes one of the 4 slots. |
| Back off after every failed attempt | The return of a dead server, and the end of a partition, would be noticed seconds late. Those attempts cost the peer nothing. |
| Take a closed connection for a refusal | A server that is starting closes connections too. The refusal is therefore a TLS alert, which old clients take for an ordinary failure. |

The client's 2 s now cover only the TCP connection. It draws a random number only after a refusal, so the backoff changes no other simulation.
In a simulated minute of refusals it makes fewer than 65 attempts, and connects within 2.1 s of the end.

**A failed reproduction.** `benchmarks/measure_overload.py` starves 60 hosts, 12 servers and the controller, with 600 VMs, for 20 s. They are healthy 1.7 s later with the old code
and 1.5 s with the new, in one run each, and no VM restarts. No listener of that fleet reaches 1,024 handshakes, so this shows no gain. The collapse with 200 real hosts was not
repeated. The script's first version starved nothing: the kernel divides a CPU among sessions before it looks at a thread's priority.

## Repairs beside a silent server

Each rebuild waited for the lost member nine times or so: 250 ms in each synchronization, 100 ms in each round of the membership change, and 500 ms for its removal.
The rebuild of 242 empty replicas of a frozen server, of five, simulated without CPU time:

| | Logs a second |
|---|---|
| Every step calls every member | 28 |
| No step calls the one member that is down | over 2,000 |

Skipping every member that is down was wrong. One whose reports are lost still answers, and was the only partner of the last intact replica; an existing test showed that.
It is now skipped only while the other two are up.

## Base images

Opening a clone connected all three channels to each storage shard of its image. In a simulated pool of 12 servers, attaching an idle clone opened 18 connections, and now 9,
as for a disk without an image. The first miss on a shard pays for a handshake. The destination of a migration still checks its path to the image on one channel, because it must
not receive a guest that it cannot serve. The connections of a whole cell were not counted again.
