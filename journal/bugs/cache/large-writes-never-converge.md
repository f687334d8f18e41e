# A guest at its dirty limit with large writes was never slowed

**Found by** an independent test of the pause, model-run.

**How it showed.** With writes of 4 MiB on storage that accepts 16 MiB/s, every transfer was refused for lack of progress.

**Cause.** The delay limit doubled only if the capped delays added up to 3/4 of the time, which few, large writes never
reach.

**Fix.** It doubles if more than a quarter of the new blocks escaped the pacing, and the backlog did not shrink.

**Cost.** None.

**Tests.** `ThrottleTest.LargeWritesAtTheDirtyLimitConverge`

## The backlog converged, but the admission refused

**How it showed.** The same workload, with the throttle that spaces replies: 3 of 3 transfers were refused with a commit
latency of 123 ms. The unit test passed, because it ends at convergence.

**Cause.** A converged backlog includes one write, and the admission flushed it. A flush queues all 4 MiB at once, so its
duration became the commit latency, also in the instant without dirty data. The suspected bulk queue on the device was not
the cause: behind background writeback, a commit takes 16 to 25 ms (simulated).

| Change, each added to the previous | Result on 5 simulated seeds |
|---|---|
| No flush of a backlog that needs over a quarter of the pause deadline | 5 aborts at the deadline: without a flush, the estimate has no rate |
| No admission with such a backlog | 3 admitted after 26.7 s, 2 refused: the reply left before the last record's commit |
| The reply to a large write waits for an empty backlog, not for half of the target | 5 admitted after 5.4 to 5.9 s |

Under `--bandwidth` the first two changes do not apply, because only the flush is exempt from the limit. With them,
`PauseTest.BurstDuringConvergenceOnlyDelaysATransfer` was refused.

**Tests.** `PauseTest.TransferIsAdmittedBetweenLargeWrites`
