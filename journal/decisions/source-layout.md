# The source layout

**Problem.** `src/` was a flat list of 23 directories, six of which had 45 to 75 files. The command line linked the benchmark, so `src/` and `tools/` included each other.

**Choice.** Directories follow the programs and the layers below them ([architecture](../../docs/architecture.md#source-tree)). The move was one commit, d82d4fa, that changed
paths and link lines, and split off `handoff-bench`. Seeds 11 to 13 of `fault_simulation` had the same counts of migration outcomes before and after it.

| Way to enforce the direction | Verdict |
|---|---|
| Link lines alone | Not enough. CMake accepts cycles among static libraries, and a header needs no link. |
| A private include directory of symbolic links for each library | Not built: diagnostics and clang-tidy would name the links instead of the files. |
| One ordered list of layers | Not built: it repeats the link lines, and lets one daemon include another. |
| Compare each include with the link graph | Chosen. It takes 0.3 s, and found 16 undeclared dependencies on its first run. |

The check is by library. Subdirectories of one library, such as those of the cache and the engine, group files by subject and may include each other.

`src/api` and `src/protocol` kept their paths, because the installed `.proto` files import each other by them.
`handoff` still declares the options of `bench`, for its help and completion, and then replaces itself with `handoff-bench`.

## Speed before and after

37f66d0 alternated with c57f0aa on one otherwise idle machine. The latter also has the typed integers, the assertions, the timing of guests' requests, libvirt support,
and the changes to forwarding and switchovers, so this does not isolate the layout. No run had a violation.

| Three runs each | 37f66d0 | c57f0aa |
|---|---|---|
| Quarter storm: pause p99, ms | 5.1, 5.0, 10.0 | 7.7, 8.7, 8.2 |
| Its longest pause, ms | 9.7, 9.2, 13 | 14, 14, 15 |
| Its drain, s | 20.1, 19.7, 19.8 | 19.8, 19.8, 20.0 |
| Its bystander read ratio | 2.4, 2.5, 2.2 | 3.4, 3.4, 3.0 |
| Its bystander flush ratio | 2.4, 1.8, 2.2 | 2.8, 3.4, 3.3 |
| Sequential writeback, MiB/s | 897, 760, 762 | 969, 909, 830 |
| Cold sequential read, MiB/s | 2,876, 2,400, 3,459 | 3,317, 3,030, 2,858 |
| Cold random read, kIOPS | 132, 105, 122 | 119, 127, 128 |
| 4 KiB write and flush, ms | 0.33, 0.43, 0.41 | 0.43, 0.44, 0.42 |
| Cache hits of 64 disks, kIOPS | 2,402, 1,819, 2,111 | 2,091, 1,869, 2,120 |
| Cache hits on 4 connections, kIOPS: median (range) of seven runs | 322 (217-402) | 272 (220-379) |

The bystander ratios are worse in every run, and the pause and the hits on 4 connections may be. The changes to forwarding and switchovers are the first suspect for the storm.
Three runs of b1ec6e0, which precedes them, showed nothing, because the machine had become noisy: their bystanders' read p99 before the wave was 2.5 to 11 ms instead of 1, and their pause p99 18 to 29 ms.

One run of `real-wave.toml` at c57f0aa passed its audit, with a drain of 18.7 s and a p99 pause of 128 ms: 17 ms for the stand-ins, and a ping gap of 178 ms for the Linux guests.
