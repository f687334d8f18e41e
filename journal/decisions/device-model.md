# One model of the device, and overlapping batches

An urgent commit waited for its shard's bulk batch and then shared a batch with more bulk data. [Three mechanisms](device-scheduling.md)
sized and delayed those batches. `128cb2c` replaced them with latency = fixed cost + size / bandwidth, and gave each class its own
batches in flight. It bounds the urgent wait in simulation, and **it lost sequential throughput on a real disk** until its batches were lengthened.

## Urgent commits

Simulated, one seed, with a transfer time of 1 ms (`engine_test --gtest_filter='Devices/*'`):

| Device | Utilization | Urgent p99, ms | The earlier entry's figures, from another test |
|---|---|---|---|
| 80 MiB/s, sync 0.2 ms | 0.92 | 1.5 | 0.86, 3.4 |
| 400 MiB/s, write 1 ms | 0.96 | 4.2 | 0.45, 4.5 |
| 400 MiB/s, sync 0.2 ms | 0.97 | 1.4 | |
| 20 MiB/s, sync 0.2 ms | 0.91 | 6.8 | |
| 100 MiB/s, sync 5 ms | 0.94 | 20.4 | |

The change's own effect on a real pause was not measured. Batches complete in log order, so an urgent commit still waits for the bulk
batch that is in the device. It also waits while a bulk batch waits for a new segment, because one task starts all batches.

## Sequential writeback

Eight disks of 128 MiB for 2 s with TLS, on an idle 32-core machine, at `ebe74f1` with the variants selected by environment variables.
Cells list three alternating runs, or their range. A third of the device's bandwidth, the roofline, was 928-1,428 MiB/s. Ceph wrote 718-753.

| Variant | MiB/s | Batch, KiB | Record, KiB | Forwarded / appended bytes | Host CPU, s/GiB | Storage CPU, s/GiB |
|---|---|---|---|---|---|---|
| Transfer time 1 ms | 611, 537, 650 | 258-296 | 79-87 | 0.01-0.02 | 4.5-4.9 | 6.3-7.1 |
| 6 ms | 829, 824, 859 | 1,320-1,457 | 91-125 | 0.15-0.36 | 4.0-4.3 | 6.0-7.3 |
| 1 ms, record size independent of the window | 627, 532, 662 | 466-552 | 276-371 | 0.53-0.61 | 3.3-3.8 | 7.9-8.6 |
| Both | 807, 788, 846 | 1,387-1,556 | 1,008 | 0.64 | 2.8-3.0 | 6.9-7.5 |

- Longer batches gain 36%. The earlier code used 6 ms while no commit was urgent, and `128cb2c` dropped that rule. An unconditional
  6 ms raises the batch latency, which an urgent commit waits for, from 2 to 7 ms. Its pause was not measured.
- Larger records save a third of the host's CPU time and gain no throughput. They start payload forwarding, although loopback is not
  congested. The likely cause is that CPU time in the path counts as network delay.
- Single runs on a loaded machine gave 858 MiB/s and 3.1 s/GiB of storage CPU at `3101ec1`, 639 and 4.0 at `128cb2c`, and 480 and 7.0
  with the windows that replaced credits.
- The profile on that machine is flat. Wake-ups and context switches take about 17% of a host and of a server, encryption 6-8%, and copies 6-11%.

`b3cd693` lengthens batches while no write is urgent. At `de2e104`, three alternating runs on an idle machine gave 886 (803-1,043) MiB/s, against 587 (522-719) with batches of 1 ms.
Ceph wrote 758 (752-844), and the roofline was 1,125 (937-1,129). Storage CPU time did not improve: 8.0 (7.3-8.6) s/GiB, against 7.4 (6.4-7.4) before and Ceph's 4.9.

## Recovery

A second reading found no way to lose an acknowledged batch, and the crash model passed 240 repetitions of 12 seeds with 30 crashes each.
The two new header bytes are zero in released data, which means no overlap. The other direction was unsafe: version 0.1 takes the new
header for a torn end of the log. A server therefore writes identity version 2 before its engines start, which version 0.1 refuses.
