# A host with a pending detach never exited

**Found by** an independent test, model-run.

**How it showed.** It was still running 45 s after SIGTERM, without dirty data.

**Cause.** A stop cancelled a reacquisition only if no close was pending.

**Fix.** It cancels every reacquisition. A pending close fails with "the host is stopping".

**Cost.** None.

**Test.** `PendingStopDoesNotDelayTheExit` in `tests/simulation/fleet/graceful_stop_test.cc`.
