# One disk that could not flush stopped every guest of a stopping host

**Found by** an independent test, model-run.

**How it showed.** After SIGTERM, a guest on healthy servers completed no write, and was stopped after 54 s.

**Cause.** All exports were removed before any flush was known to end.

**Fix.** Each group first completes a flush while it is served. The host then holds all requests and flushes again, and serves again if that
takes over 5 s. A single flush was not enough: a write after it can be blocked too.

**Cost.** While a flush is blocked, the host is `up` rather than `restarting`. A write that is blocked between the two flushes stalls the
other guests for 5 s.

**Test.** `BlockedFlushTest` in `tests/simulation/fleet/graceful_stop_test.cc`. Two older tests depended on the previous order of the steps.
`TimeoutEndsADrainWhoseMigrationHasNoOutcome` now sends the announcement itself, and the refused detach of a stopping host moved to the
simulation, as `RefusesToDetachADiskThatItWillReopen`.

**Since replaced or removed:** `RefusesToDetachADiskThatItWillReopen`. See [the index](../../README.md#tests-that-no-longer-exist).
