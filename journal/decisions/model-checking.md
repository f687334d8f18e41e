# Model checking the protocol

## Problem

The simulation samples schedules, and the design's own model had neither quorums nor clocks. The models in `specs/` were
written from the code, and the code was reviewed against them.

## Result

Neither the searches nor the review found a safety defect. The review confirmed three known availability limits and found a
fourth, the second below. Each is reproduced in `tests/simulation/replication/contention_test.cc`, and each test failed before
its fix.

| Defect | Consequence | Fix |
|---|---|---|
| A destination never reacquired. | With a failed takeover's promise on one replica and another replica down, the guest stayed paused until that server returned. | It reacquires after 5 s, as an owner does. The `OWNED` record replaces `RESUMED`. |
| A source in doubt found the lease expired, the destination then resumed, and the source fenced a quorum. | The source found `RESUMED` and gave up. The destination took the fence for a takeover and gave up too. The running VM was destroyed with its unflushed writes, and the migration was reported as completed. | Only the source fences at the destination's epoch plus 1, so the destination keeps its guest and reacquires after 5 s, unless it finds a later record. |
| A source in doubt gave up on any `RESUMED` record. | If the destination crashed after reaching one replica, the VM restarted although the source still had it. | The source waits for the lease to end, and recovers from a fenced quorum that lacks the record. |
| An attach fenced a competitor that had won since its probe. | The attach acted as a takeover of a running VM. | The fence is also conditional on the epoch of the last record. A second probe was rejected: it only narrows the race. |

The ownership model lets a host abort or reacquire at any time and count any quorum, so it covers the fixes. The cover targets
`destination_reacquires` and `abort_discards_resumed` show that it reaches the two new paths.

## What the searches showed

- The first `lease_quorum` model had a counterexample, because it omitted the promise that a replacement copies to the new
  server. That rule was documented as a protection of epochs, but leases need it too. It is now a guard of both models.
- Two rules that were expected to be guards gave no counterexample within the bounds. One is waiting for the release record to
  commit before the destination acquires. The other is updating a whole new quorum in a replacement: with 3 replicas, a new
  quorum contains the new server or is an old quorum. The code keeps both.

## Keeping the searches small

In the first versions, five searches were still running after 2 minutes, at 1.0 to 1.3 GB each. These changes were made together,
and brought every exhaustive search below 3 million states:

- There are no message queues. A request that has been sent may be delivered at any later time, any number of times.
- Steps that differ only by a delay are merged, such as the commit request and the sending of `RESUMED`.
- State that can no longer matter is cleared: which replicas formed a quorum, and a holder that cannot repeat its fence.
- `membership` is two searches with 2 hosts instead of one with 3.
- `log` sorts its replicas after each step, as `ownership` does.

Bit-state hashing was not tried, because its result is not exhaustive.
