# The figures of release 0.3.0

The manual's figures came from many development builds, often on overloaded machines. Those that fitted into 26 and 18 minutes, on two otherwise idle machines, were measured again.
[The performance page](../../docs/performance.md) has the commands, and every run of the wave with Linux guests, the snapshots, the restart and the controller. This entry has the other runs.
[The rest](../earlier-figures.md) left the manual. The first machine ran `6f4b7cb9`, `1200ce2` and `4fbad65`, and the second one `d459eb3f` alone.

## The quarter storm

In the order of execution. All runs passed, with no violation and one attempt for each of 640 VMs. Steal is for the whole run, not for the drain alone.

| Build | Seed | Steal, s | Pause p50 / p99 / max, ms | Drain, s | Commit's sync p50 / p99, ms | Hit ratio after the resume | Base bytes read again, MB |
|---|---|---|---|---|---|---|---|
| `6f4b7cb9` | 1273724538 | 123 | 4.3 / 20.9 / 32.5 | 23.9 | 2.0 / 12.3 | 0.946 | 147 |
| `1200ce2` | 2738684547 | 330 | 11.6 / 24.6 / 31.7 | 27.1 | | 0.966 | 157 |
| `4fbad65` | 3141393636 | 255 | 35 / 68.8 / 107 | 26.8 | | 0.964 | 148 |
| `6f4b7cb9` | 1763970000 | 1 | 3.0 / 5.3 / 6.4 | 20.4 | 1.2 / 2.8 | 0.940 | 135 |
| `1200ce2` | 1775433813 | 1 | 4.9 / 10.9 / 14.2 | 20.3 | | 0.957 | 141 |
| `4fbad65` | 2378031877 | 64 | 23.9 / 55.4 / 134 | 21.4 | | 0.954 | 138 |
| `6f4b7cb9` | 67668177 | 137 | 6.4 / 16.0 / 23.7 | 23.6 | 2.9 / 11.9 | 0.947 | 137 |
| `1200ce2` | 77915018 | 4 | 5.5 / 12.1 / 16.5 | 21.3 | | 0.961 | 138 |
| `4fbad65` | 822482976 | 0 | 21.4 / 41 / 107 | 19.7 | | 0.953 | 134 |

Alternation did not equalize the machine: steal varied from 0 to 330 s between runs, and changes the p99 by more than the last release does. Three runs cannot rank these two builds' tails.

## A saturated device

40 hosts drain 720 stand-ins without RAM and with 2 GiB dirty, whose scattered writeback saturates the real device. 120 of them flush every 300 ms. `1200ce2` had `two_steps = true`.
A run took 2 minutes, and the time ended after three of six, so these figures are not in the manual. None had a violation or a second attempt.

| Build | Seed | Steal, s | Pause p50 / p99 / max, ms | Drain; floor, s | Longest stall: migrating; bystander, ms | Bystander flush p99, ms | Read p99 after the resume, ms |
|---|---|---|---|---|---|---|---|
| `6f4b7cb9` | 1671143552 | 5 | 6.3 / 22 / 35 | 30.1; 12.6 | 260; 229 | 97 | 7.2 |
| `1200ce2` | 1797654386 | 8 | 22.8 / 65 / 94 | 38.4; 8.4 | 320; 96 | 57 | 2.8 |
| `6f4b7cb9` | 391823296 | 80 | 8.1 / 28 / 39 | 23.6; 12.5 | 108; 89 | 73 | 7.3 |

The pause and the drain are shorter than in `1200ce2`. The bystanders' flushes and the reads after a resume are slower, and the flushes miss their goal of 50 ms.

## Linux guests beside the storm

The seeds were 303592494, 914304574 and 3312303105. The first run failed the scenario's expectation, with a p99 pause of 327 ms. Its guests' ping gap had a median of 21 ms before the drain, against 7 ms on the earlier machine.
The hosts reported a median pause of 128 to 193 ms for the Linux guests, where a development build had 32 to 41 ms from stop to resume. The figures fall with the steal, but no run was without it,
and the builds did not alternate. **A regression is therefore not ruled out.** The next step is to alternate both builds on a machine without steal.

## Debian guests and RAM

| Measurement | System | Each run | Writes completed, % |
|---|---|---|---|
| Drain, s | `6f4b7cb9` | 1.05, 0.99, 1.00 | 84, 80, 83 |
| | Ceph | 1.79, 1.93, 1.70 | 33, 81, 91 |
| | `1200ce2` | 3.32, 3.61, 3.42 | 96, 97, 97 |
| Drain on the slow link, s | `d459eb3f` | 4.36, 2.94, 2.92 | 98, 98, 98 |
| | QEMU with zstd | 2.83, 2.19, 2.56 | 99, 97, 99 |
| Copy of 1.5 GiB, s; pause, ms | `d459eb3f` | 0.54, 0.55, 0.40, 0.40, 0.42; 14.5, 13.9, 15.8, 13.1, 13.7 | |
| | QEMU with TLS | 1.41, 1.35, 1.41, 1.42, 1.49; 10.3, 14.2, 18.5, 14.3, 13.1 | |
| | QEMU on a Unix socket | 0.46, 0.48, 0.49, 0.49, 0.47; 9.2, 10.4, 12.8, 10.0, 12.5 | |

## What did not finish

- `measure_snapshots.py reads` exceeded the 70 s that it was given, on 8 cores, before it compared the disks. Its only samples of random reads through 100 layers had 0.75 of a plain disk's speed at depth 1, and 1.02 at depth 32.
- `compare_data_path.py --systems handoff-tls ceph --rows sequential read flush snapshot --disk-counts 8 --disk-mib 64 --seconds 1` was waiting in Ceph's `rbd snap create` when its 165 s ended, and printed no table. The cause was not examined.
- The slow link and the RAM copy were not compared with the older builds, nor the Debian guests with `4fbad65`.
