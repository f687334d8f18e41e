# A guest that arrived during a graceful stop was frozen

**Found by** an independent test, model-run.

**How it showed.** A migration completed within milliseconds of a SIGTERM to its destination, and the guest was stopped from 2.7 s later
until the next start.

**Cause.** The host asked for the run lease before it ended its handoffs, and a resumption replaces the deadline.

**Fix.** Handoffs end first. The host checks every lease again once it holds all requests, and counts none that an incoming guest received.

**Cost.** None.

**Test.** `GuestThatArrivesDuringTheStopGetsTheRunLease` in `tests/simulation/fleet/graceful_stop_test.cc`.
