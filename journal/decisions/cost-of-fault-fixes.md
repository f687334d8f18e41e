# The cost of the fault fixes

The fault fixes after the release (`656959e`) added work to the append, checkpoint and migration paths. The question was whether any of
them needed a cheaper design. None was changed: the differences between comparable runs are small, and their cause is not established.

Both comparisons used release builds on an AMD EPYC virtual machine with 32 cores that ran nothing else. Its physical host had other
tenants; "CPU wait" is the time for which the virtual CPUs waited for it. Runs alternated, without a warmup run. Each cell lists every run in order.
Every storm had no violation, left no VM behind, needed one attempt per VM, completed the offered load and evicted no base block.

## Quarter storm in two steps, and fio

The storm is the variant `quarter` of `benchmarks/storm/run.py` with `two_steps = true`: 640 VMs, 2.53 GiB dirty, a floor of 16.2 s.
Before each storm ran `benchmarks/compare_data_path.py --systems handoff-tls --rows sequential read flush --disk-counts 8 --disk-mib 256 --seconds 2 --runs 1`.

| Measure | `656959e` | `27bcb19` | Median against the release's range |
|---|---|---|---|
| Seed | 4005296506, 2900039516, 900584671 | 2353237668, 2840944672, 757160073 | |
| CPU wait, s | 0.7, 4.1, 0.8 | 4.5, 7.4, 47.7 | |
| CPU time, s | 725, 726, 708 | 738, 741, 779 | worse, 2% |
| Pause p50, ms | 6.82, 7.43, 7.11 | 7.18, 7.69, 7.35 | inside |
| Pause p99, ms | 11.1, 11.2, 10.7 | 12.1, 12.0, 11.1 | worse, 8% |
| Pause max, ms | 16.8, 12.8, 12.1 | 13.7, 18.1, 12.1 | inside |
| Drain, s | 18.9, 19.0, 19.3 | 19.0, 19.4, 19.5 | worse, 2% |
| Longest stall of a migrating guest, ms | 16.5, 81.2, 8.6 | 11.4, 18.5, 25.8 | inside |
| Read p99 after the resume, ms | 1.05, 1.08, 1.03 | 1.08, 1.15, 1.08 | inside |
| Bystander read p99 before, ms | 0.97, 1.05, 1.03 | 1.15, 1.08, 1.08 | worse, 5% |
| Bystander read p99 during, ms | 1.97, 2.00, 1.97 | 2.03, 2.03, 1.93 | worse, 3% |
| Bystander flush p99 before, ms | 2.95, 2.95, 3.15 | 3.47, 3.34, 4.06 | worse, 18% |
| Bystander flush p99 during, ms | 6.68, 7.34, 6.95 | 7.34, 7.73, 7.08 | inside |
| Base image data read again, MiB | 57.8, 58.0, 58.9 | 58.2, 58.2, 58.8 | inside |
| Write amplification | 3.16, 3.15, 3.16 | 3.16, 3.16, 3.16 | inside |
| Sequential writeback, MiB/s | 1,204, 996, 814 | 1,125, 1,017, 933 | inside |
| Cold sequential read, MiB/s | 3,158, 2,372, 2,868 | 2,996, 2,940, 2,945 | inside |
| Cold random read, thousand IOPS | 125, 118, 121 | 121, 107, 120 | inside |
| 4 KiB write + flush, mean ms | 0.454, 0.508, 0.523 | 0.536, 0.620, 0.492 | worse, 6% |

## Full storm in two steps, and longer flush runs

`benchmarks/storm/run.py two-steps` has 2,560 VMs, 10.1 GiB dirty and a floor of 65 s. The release ran it only once, between the first
and second runs of `659dda0`, so it has no range. The flush row ran five times each, for 4 s on one disk.

| Measure | `656959e` | `659dda0` |
|---|---|---|
| Seed | 1700696596 | 1110282566, 1816624704, 1084030463 |
| CPU wait, s | 18 | 8, 1,057, 804 |
| Pause p50, ms | 10.8 | 9.5, 15.4, 9.0 |
| Pause p99, ms | 24.6 | 20.7, 59.3, 46.2 |
| Pause max, ms | 71 | 103, 114, 90 |
| Drain, s | 92.1 | 86.2, 104, 93.9 |
| Longest stall, migrating guest, ms | 81 | 80, 124, 117 |
| Longest stall, bystander, ms | 289 | 81, 157, 83 |
| Bystander read p99 before, ms | 1.08 | 2.03, 1.80, 10.2 |
| Bystander read p99 during, ms | 2.06 | 2.03, 7.21, 7.47 |
| Bystander flush p99 before, ms | 2.82 | 6.42, 4.33, 17.8 |
| Bystander flush p99 during, ms | 19.4 | 14.2, 44.0, 38.8 |
| Base image data read again, MiB | 33.7 | 33.8, 31.4, 28.2 |
| 4 KiB write + flush, mean ms | 0.755, 0.646, 2.84, 0.656, 0.700 | 0.734, 0.683, 0.834, 0.668, 0.690 |

## Conclusions

- The first guess was that the checks on the append path had slowed each flush by 6%. The longer runs do not show it: the medians are
  0.70 and 0.69 ms.
- The bystanders' flush p99 before the wave is higher in all six new runs than in all four of the release. At each storm size, their read p99 is higher too.
  The untested suspect is the index's write counter, which adds a durable write to each checkpoint to detect a lost batch. No bisection was run.
- The quarter storm's pause p99 rose by 0.9 ms. Each of its new runs also had more CPU wait than any run of the release, so the
  comparison cannot separate the two.
- Only the first full run is comparable with the release's. It has a lower p99 and a shorter drain, but one pause of 103 ms, whose cause is
  unknown; the slowest commit phase of that run took 80 ms. The other two runs mostly measure other tenants, but no run of the release under
  such contention confirms that.
