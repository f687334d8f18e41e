# The baseline

Commit `4fbad65` is the first version that runs the main job end to end: real daemons, mutual TLS, replicated logs,
stand-in guests and the checker. Nothing in it was tuned for the pause. Later work is measured against it.

`scripts/demo.sh`, three runs with fresh seeds, on an otherwise idle 32-core AMD EPYC virtual machine with one disk.
It has 3 storage servers, 8 hosts and 64 VMs, and drains 2 hosts (28 VMs, 257 MiB dirty). The guests are stand-ins, so the
pause excludes RAM. Installing the packages and building took 109 s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Pause p50, ms | 21.3 | 22.0 | 14.2 |
| Pause p99 = max, ms | 28.5 | 33.1 | 33.6 |
| Release / acquire / commit p50, ms | 6.3 / 5.8 / 8.3 | 6.1 / 7.4 / 8.7 | 4.3 / 5.1 / 6.7 |
| Drain time, s (floor 3.22) | 3.47 | 3.45 | 3.54 |
| Longest stall of a migrating guest, ms | 36 | 23 | 47 |
| Bystander read p99 before / during, ms | 1.2 / 7.2 | 1.3 / 8.3 | 1.5 / 6.7 |
| Bystander flush p99 before / during, ms | 8.1 / 16.0 | 6.0 / 39.9 | 5.6 / 36.7 |
| Attempts per VM; VMs left behind; violations | 1; 0; 0 | 1; 0; 0 | 1; 0; 0 |
| Whole run, s | 25.3 | 25.0 | 25.4 |

The promise of 300 ms holds with a wide margin. The weak points are visible already: each of the three commits in the
pause takes 4-9 ms while the device is busy with writeback, and bystanders slow down by up to 6.6 times.
