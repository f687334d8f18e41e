# A soak missed a guest that crashed right after its arrival

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** One rollout in four passed a host on which a guest had crashed.

**Cause.** The first `restart_count` that a poll saw became the baseline.

**Fix.** The controller counts the crashes of VMs for each host, in the host's record: each VM that needs a restart counts for its last
host, and hosts report how often each guest has panicked or met an error of the accelerator. The soak compares that counter with its value
at the host's return to service.

**Rejected or failed.** `Host.crash_count` could not be reused, because it also fails hosts that are done.

**Cost.** One more etcd record is written for each crash. The controllers must be upgraded before the command line.

**Test.** `test_a_crash_that_no_poll_has_seen_fails_the_soak` and `VerdictTest.ACrashCountsOnceAndOnlyForTheHostOnWhichItHappened`
