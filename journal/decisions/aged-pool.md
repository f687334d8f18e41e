# The aged-pool scenario

**Problem.** Every tested pool was minutes old. The scenario needs 5 million extents in a shard within 40 GB and 15 minutes.

**Aging.** Random overwrites with a mean length of L sectors leave 2 / (L + 1) extents for each sector. With 4 KiB writes that takes
11.5 GB of live data on each server, and with 512-byte writes 15 million requests (both calculated). Passes with falling sizes, of which
the last write every second sector, reach 5.5 million extents with 2.7 GiB and 6.8 million requests.

**What it found.** The first run failed 8 guest writes with the pool 63% live; see [full servers](full-servers.md).

**What it did not find.** With the fix for RocksDB's lost iterator status removed, one run still passed. The index had four table files,
the audit reads across each boundary once, and the bug needs the block before the boundary cached and the one after it not. The
promise check with shrunk thresholds is the test for that bug. Reading in ascending order with gaps should meet the condition more often
without starting readahead, but has not been tried.

## The pause of 400 ms

That figure came from a shared machine. On an idle one, `4558bb8` has a p99 of 15 ms. No single change can claim the difference: the old
code was not run on an idle machine. On the shared machine, one run each:

| Scenario size, storage | Code | Pause p99 | Other |
|---|---|---|---|
| Full, tmpfs | `3101ec1` | 53 ms | |
| Full, tmpfs | Defragmenter, before and after the windows (the latter instrumented) | 17, 54 ms | |
| Half, disk | `3101ec1` | 144 ms | Stall 0.2 s; rebuild 31 s |
| Half, disk | `bbb0e5a` | 53 ms | Stall 3.5 s; rebuild 90 s |
| Quarter, disk, two runs at once | `bbb0e5a` | 96 ms | Read p99 638 ms |
| The same | With A | 1,148, 21, 34 ms | Read p99 889, 11, 11 ms |
| The same | With A and B | 162, 35 ms | Read p99 654, 352 ms |

The pause follows the guests' read latency. The long pauses are attempts that reach the deadline before the release, while the stop waits
for requests in flight. Admission does not consider a guest's read latency, which is the next thing to try.

- **A: relocate 8 groups of 512 extents at once.** Side by side, it collected about 14 MiB/s instead of 8. It is not in main, and adds reads to a loaded device.
- **B: the defragmenter sleeps 64 times as long as other reads were delayed.** The load of the machine changed between runs, and no gain could be shown. It is not in main.
- A wrong guess: that guest reads queued behind cache warming. Fills of the cache only use the guest class.

## The drain of 76 s

With A, `aged-pool --capacity-mib 12800` once drained in 76 s, against 4.4 s when fresh, and each server relocated 6 MiB/s on a device of 128 MiB/s. The build lacked the window
timer fix `d6a25a6`. With that fix, A and B, one more run drained in 4.7 s.

- **A wrong guess: appends were throttled to a slow collector.** A sequential burst of 11% on an aged pool of 6 GiB forces that state. Main's collector then relocates 35 to 59 MiB/s, and
  the burst of 675 MiB ends within 14 s. A is therefore not needed.
- **The lost timer fits.** With the fix reverted, 12 waves did not meet the race. With one lost timer injected in a quarter of the hosts, a *fresh* pool drained in 25 s in
  one run, and had not drained after 290 s in another. The original run cannot be repeated, so this is not a proof.

## Open results

- The stall of 3.5 s had a burst of 3% of the capacity 15 s after the aging. Probably collection had not restored its headroom, and appends were throttled.
  Two later runs at a quarter of the size, on an overloaded machine, had longest stalls of 87 ms before [yielding](defragmentation.md#yielding-to-writes), and 378 ms with it.
- The benchmark does not scale below about 1 GiB. Its device shrinks with the capacity, but its 256 guests do not. At 160 MiB, no run ended within 3 minutes, even on a fresh pool. At
  512 MiB, the aged pool drained in 101 s instead of 14.5 s.
- 12.5 GiB has not been measured with yielding. That run takes 39 GB of memory, and the shared machine stalled for 8 minutes during it.
