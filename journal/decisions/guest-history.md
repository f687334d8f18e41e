# Guest versions and history

## Problem

A stand-in guest must expose any stale read or lost write, across migrations, crashes and machines, without lengthening the
pause that it measures. 12,000 of them must fit on one machine.

## Where to verify

| Option | Evidence | Decision |
|---|---|---|
| The guest keeps a version for each sector | Computed: 8 bytes a sector is 32 MiB for a 2 GiB working set, or 11 ms of a 25 Gbit/s link inside the pause. The table is lost in a crash, when it is needed most. | Rejected |
| The guest records the identity in each sector that it reads, and a checker decides later | The state is under 128 bytes, which a test asserts. 30 bytes of history a request. 9.9 million requests load and check in 1.3 s. | Chosen. A guest without `--history-dir` detects nothing. |

A version is a random boot ID and the request counter. Boots need an order too. Wall time fails across machines. A boot
counter on the disk needs a reserved sector and a synced write at every boot. The ownership epoch costs nothing, and the
checker does not simply trust it: a boot that is served after one with a higher epoch is a violation.

The checker replays by volume, not by VM, so that a disk may pass from one VM to another. It checks a read at the position
of its submission, which an offline pass can do. Four versions for each range are then enough, with no list of candidates:
acknowledged, durable, the end of the versions lost in a crash, and the last discard.

## What a stall is

The pause includes a stall that runs into the stop, and that also starts the pause deadline. These were not measured.

| Definition | Consequence |
|---|---|
| Since the oldest outstanding request | A throttled writer with a deep queue makes steady progress, yet would exceed the deadline before every stop and never migrate. |
| Since the last completion of any request | Cache hits would hide blocked writes. |
| Since the last completion of the same operation | Chosen. One slow read among fast ones shows in the latency, and in the pause only from the stop on. |

## Cost of light guests

The guess was that generating and verifying sectors would dominate. It is at most 16% of the profile even with 1 MiB
requests, where copies dominate. At the default 20 requests/s, a request costs 150 µs instead of the 9 µs at saturation,
because it takes two wakeups: the kernel had 60% of the samples, `finish_task_switch` alone 31%. Extrapolated, 400 hosts
would need 36 cores for their guests.

`arrival_tick_ns` lets the guests of a host share wakeups. Cores for 30 default guests, from `guest_benchmark 30 3 SPEC`,
run alternately on a 32-core AMD EPYC VM with a load average over 20:

| Tick | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| none | 0.089 | 0.083 | 0.096 |
| 10 ms | 0.054 | 0.062 | 0.065 |
| 50 ms | 0.028 | 0.030 | 0.033 |

It is off by default, because arrivals are then no longer a Poisson process.
