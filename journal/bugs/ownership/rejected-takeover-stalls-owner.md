# The late fence of a rejected takeover stalls the owner's I/O for about 2.5 s

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** The replicas accept the fence of a takeover that has already failed, and the owner's lease ends.

**Cause.** The owner reacquires only 5 s after the last new promise, which is longer than its lease.

**Fix.** None yet.

**Tests.** `FailedTakeoverTest.LateFenceOfARejectedTakeoverDoesNotStallTheOwner` in `tests/simulation/replication/failed_takeover_test.cc` is an expected failure.
