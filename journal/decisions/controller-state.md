# Controller state: an in-memory copy with ordered group commit

## Problem

The controller must handle 60,000 VMs and survive a failover at any instruction. One etcd transaction takes about a
millisecond and holds at most 128 operations. Creating and starting a VM writes about a dozen records.

## Options

| Option | Result |
|---|---|
| A compare-and-swap for each record | Not built. 12,000 VMs would need over 100,000 transactions, and every write needs a conflict path. |
| Change memory only after the commit | Not built. Capacity reservations must be visible before the commit, which needs a second, pending copy of each record. |
| Change memory first, commit in order, wait for durability before any external effect | Chosen. 12,000 concurrent creations took 855 transactions, and a drain of 1,200 VMs 51 (simulated, 1 ms etcd round trip). |

A write cannot fail. If a commit is impossible, the term ends: all of its coroutines are destroyed with the memory, and
the next term loads etcd, which holds a prefix of the writes. Failover and etcd errors therefore share one code path.

Comparing the leader key's creation revision, the usual fence, is not enough. A transaction that timed out is retried, and
the first copy can arrive after the *next* transaction of the same leader. The leader key's value therefore contains a
commit count that each transaction compares and advances. It also tells a retry whether the first copy was applied.

## What the measurements found

`controller_simulation_test --gtest_also_run_disabled_tests --gtest_filter='*ScaleTest*'` runs production hosts and
storage servers too, so its CPU times are mostly theirs; `perf` gave the controller's share.

- **Every commit woke every waiter.** With 12,000 calls in flight, the commit loop took 5.2% of the whole simulation, five
  times more than any other controller function, and the cost is quadratic. Waiters are now keyed by batch number.
- **Idle reports cost 13-14% of a core at 12,000 VMs** (real processes, two runs). A third was spent looking up
  and comparing each reported group. Skipping a report whose hash equals that of the last matching one gave 6.6% (one
  run). The rest is mostly parsing and allocation, linear in the VM count: about a third of a core at 60,000 VMs
  (extrapolated). Reports that omit unchanged groups would remove it.
- **A dry run blocked the event loop for 2.1 s** at 2,000 hosts and 6,000 VMs to move, because each placement examines
  every host. A wave of twice that size would have cost the 5 s lease. The dry run now works on a copy of the loads and
  yields after each source host. A real drain spreads the same work over its duration.

At 2,000 hosts and 60,000 VMs (simulated, one run), creation took 4,275 transactions and a 200-host drain 216, with
3.6 MB written: both at most five times the figures at 400 hosts.

## gRPC

The server uses the generic asynchronous service with one polling thread that posts completions to the event loop, and
the etcd client uses the same mechanism. The synchronous service would need a thread for each waiting call and a wrapper
for each method. With the generic service, the simulator calls the same method table without gRPC.

Against three real etcd members, a commit took 3.0 s (one call timeout) when the member in use froze or the etcd leader
was killed. The controller kept its leadership in both cases (one run).
