# What keeps a flush storm from its floor, and its bystanders from their baseline

**Simulated** with `scenario_simulation`, one seed: `scenarios/flush-storm.toml` with 20 hosts, 3 servers, 80 VMs of each class and no RAM.

## The scrub

The full storm took 1.28 times its floor, and a quarter of it 1.14. Its device writes [fell after 35 s](flush-storm-figures.md#on-an-idle-machine), a minute after the servers' start, when the scrub begins.
Its share of 1/64 applies only while its own shard has queued writes, and the windows keep that queue short. So it read up to its 16 MiB/s from devices of 80 MiB/s.
It now waits while any write of the server is delayed, as long as it is ahead of its period.

| Drain over the floor | Before | After |
|---|---|---|
| Warm-up of 6 s, without the scrub | 1.115 | 1.124 |
| Warm-up of 62 s | 1.227 | 1.086 |

The second column also has [the changes for a saturated device](saturated-device.md), whose effect is the first row. The full storm was not run again on real processes.
A server that needs the whole period for its data still scrubs during a wave. The simulated quarter storm took 1.17 times its floor before these changes; the header block of each 64 KiB batch explains 6%.

## Bystanders

The goal is twice their p99 before the wave. **It is missed.**

| p99 in ms, before and during; warm-up of 6 s | Before | After |
|---|---|---|
| Reads | 0.54, 1.84 | 0.52, 1.77 |
| Flushes | 1.93, 6.16 | 1.64, 5.37 |

The device serves requests in order. Two batches of 68 KiB keep it busy, and take 1.7 ms at 80 MiB/s. A read could wait for only 0.5 ms, or two batches of 20 KiB, whose headers alone would
take a fifth of the bandwidth. So on this device the goals of 2 and of 1.15 times the floor exclude each other, and we keep the drain's. At 1 GiB/s the same two batches would take 0.13 ms, but the batches
grow to 1 ms there.

## Linux guests

Their stop-to-resume p99 of 43 to 57 ms beside a storm, against a goal of 25, was not measured again, and nothing here targets it. [Its profile](switchover-priority.md#profile) has 10 ms on idle cores, and shows
QEMU's threads waiting for a CPU in the wave, where 24 hosts share 32 cores.
