# A reload with a corrected config timed out although it was in use

**Found by** model-run tests of 0.3.0.

**How it showed.** After a failed reload, the next `handoff-host reload` waited 60 s and failed.

**Cause.** The launcher dropped a request in its backoff, and the command waited for a start that had already been counted.

**Fix.** The command waits until a daemon serves before it sends the request, and the launcher keeps a signal that arrives in its backoff. A failed
reload no longer causes a backoff at all, because the previous config runs next. The original steps, which wait for repeated failures, therefore no
longer apply; the test causes them with a path that no config can bind.

**Cost.** None.

**Tests.** `test_a_reload_in_the_backoff_of_a_crash_loop_applies_the_config` in `tests/integration/faults/test_failed_restarts.py`.
