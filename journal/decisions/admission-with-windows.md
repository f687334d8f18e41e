# The admission of a pause on top of flow-control windows

**Problem.** The admission's estimates were built for credits, a separate limit for RAM, and a commit in two steps. With windows, one limit and one
commit, 66 of the 69 simulations of the pause and the admission passed at once. Reading the code showed three further gaps.

| Finding | Options | Choice |
|---|---|---|
| The stall history saw a commit latency of 0.4 ms while all servers were frozen. The probe started only after the quorum check. | Count the silence itself, or probe first | Probe first: only a record in flight has an age. |
| The meter `burst` covers only flushes, and a guest under `--bandwidth` may never flush. The queue estimate needs the rate of a final flush. | Use `burst`, or measure all records in flight | A third meter, `in_flight`, whose peak is scaled by the latency. The first option was not built. |
| A discard waited for a backlog of 16 MiB that full servers refuse. The cache's unit tests passed, because their store has no such window. | A bypass in the cache, or in the log | In `ReplicatedLog::wait_for_capacity`, which knows the uncommitted records. The test uses real servers. |
| Two mechanisms ended the throttle for a frozen QEMU: suspending it, and releasing the held replies every 2.5 ms. | Keep both, or one | Only the release. A throttled queue of 256 writes still pauses for less than 100 ms (simulated). |

**Wrong guess.** A copy of 19 MiB under a limit of 2 MiB/s took 13.1 s instead of 3 s, which looked like an admission that pauses it. None of its 525 checks
failed: RAM now counts against the limit, and writeback took the rest. The test now measures the admission's delay directly.

**Cost.** A source that loses storage and the destination's answer after its commit stays paused until one of them returns. With two steps it aborted
if the first answer was lost.

**Tests.** `RepeatedStallTest`, `BandwidthLimitTest`, `QueueModelTest`, `RefusedRecordTest.DiscardsAreAdmittedBehindARefusedBacklogUpToALimit`,
`AbortedTransferTest.SourceWithoutStorageServesNothingAfterAnUnansweredCommit`
