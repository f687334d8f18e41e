# Why windows drained slowly on separate machines

With [windows](flow-control.md), a wave on separate machines took about twice as long as with version 0.1. Each figure below is one run of stand-ins
without RAM, with the variant selected by an environment variable, and with the hosts' own measure of the pause. **The noise is large:** six runs of one build on
the same 93 machines drained in 29 to 40 s, because other tenants took up to 16% of some servers' CPU time.

## Forwarding on the wrong links

12 sources and 4 servers:

| Variant | Drain, s | Pause p50 / p99, ms |
|---|---|---|
| Version 0.1 | 10.3 | 22 / 56 |
| Windows | 23.0 | 10 / 20 |
| Batches of 6 ms | 19.1 | 9 / 20 |
| Those, with a queue budget of 1 MiB | 16.0 | 12 / 28 |
| Batches of 6 ms, no forwarding | 12.7 | 8 / 15 |
| The same with a budget of 1 MiB; of 4 MiB; with a target of 6 ms | 11.2; 10.3; 10.4 | 9 / 20; 12 / 28; 11 / 29 |

We had suspected the batches. The larger cause was automatic forwarding: any network delay started it, also one in the servers' links, which it then
loaded further. It now needs the host to be the end that more flows share. This also hid the gain of the earlier jitter allowance.

## Batches that shrank

The fixed cost was the lowest of four idle writes. Its usual excess counted as transfer time, which shrank the next batch, down to the minimum. It is now the
median of five. A quarter storm on 12 cores drained in 21 instead of 30 to 32 s. Batches also take 4 ms while no write is urgent.
With the changes below, sequential writeback rose from 587 to 886 MiB/s; their shares of that were not separated.

## Jitter

The rate is `budget / (delay - target)`, so delay that a flow does not cause still slows it. 40 sources and 12 servers; each group of rows is one set of machines.

| Variant | Drain, s | Pause p99, ms |
|---|---|---|
| Version 0.1 | 16.2 | 82 |
| Forwarding fixed | 36.6 | 19 |
| With a target of 4 ms; a budget of 1 MiB; batches of 4 ms | 30.0; 23.7; 33.4 | 19; 20; 19 |
| | | |
| Version 0.1 | 19.7 | 102 |
| Median fixed cost | 28.0 | 20 |
| **With the lowest of three samples**; with at most the mean of the host's paths | 21.6; 21.8 | 22; 24 |
| Those two with a budget of 1 MiB, while two servers lost 16 to 40% of their CPU time | 28.4; 26.0 | 48; 42 |
| With a target of 8 ms | 21.9 | 34 |
| | | |
| Lowest of three | 38.1 | 23 |
| With a budget of 1 MiB | 26.0, 20.8 | 30, 27 |
| With two base delays added to the target | 23.6, 19.9 | 29, 32 |
| With the jitter added to the target | 24.3 | 26 |
| | | |
| Lowest of three | 40.7 | 29 |
| With two base delays added | 29.6 | 34 |
| **With a target of twice the jitter**, by at most two base delays more | 32.0, 30.6 | 31, 34 |
| The same with three times the jitter | 22.6 | 33 |

The chosen variants are the only fast ones that keep the limits of `WindowTest` on a steady link. The budget of 1 MiB adds 19 ms to the queue of a link of 40 MiB/s.
Two base delays raise the simulated queue from under 6.5 to 8 ms. Three times the jitter leaves the slowest flow 0.62 of the mean, and a median of three samples
starved one flow. Filtering the servers' reported queue too raised the writeback p99 of `FlushStormTest` from 66 to 104 ms, so only the network's part is filtered.

**The drain is still slower than in version 0.1**, which keeps the slowest server's link full with a queue of 80 to 160 ms at p99. Records are also 70 KiB instead of 150 KiB.
Not built: a deeper queue only on a server that no quorum needs.

## A queue that grew

The filter made a test of a long storm fail, and showed that the test had passed by its choice of 160 flows. A saturated link's queue is never empty, so each
new base delay contained it. Simulated p99 queue in ms, at the start and after 2 minutes, without the filter:

| Link | 1 flow | 4 | 24 | 160 |
|---|---|---|---|---|
| 50 MiB/s | 7, 18 | 7, 58 | 7, 49 | 7, 17 |
| 200 MiB/s | 3, 4 | 3, 16 | 3, 37 | 4, 8 |

The base delay's period is now 5 minutes instead of 5 s, and at 200 MiB/s the queue stays under 5 ms for those 2 minutes. The cost is that a longer route counts as congestion for up to 10 minutes.
Emptying the queue periodically would avoid both, but needs the hosts to pause at the same instant.
