# A crash on another host failed a soaking host

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** A VM left a soaking host and crashed on the next one. The first host failed.

**Cause.** `restart_count` does not say where a VM crashed.

**Fix.** The soak uses [a counter for each host](soak-misses-early-crash.md).

**Cost.** None.

**Test.** `test_a_crash_on_the_next_host_does_not_fail_the_soak`
