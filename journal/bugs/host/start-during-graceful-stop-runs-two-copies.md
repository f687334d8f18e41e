# A SIGTERM during `vm start` left an unrecorded guest

**Found by** an independent test, model-run.

**How it showed.** `vm start` failed with `not_found` while the guest ran. The repeated command booted a second copy.

**Cause.** The host suspended a group between the end of its open and the response.

**Fix.** An open that has not ended when the suspension starts fails, and ends its guest first.

**Cost.** None.

**Test.** `StartEitherFailsWithoutAGuestOrLeavesARunningOne` in `tests/simulation/fleet/graceful_stop_test.cc`.
