# SIGHUP ended a host without a flush

**Found by** a model-run review of the code; it had no script.

**How it showed.** The daemon died, and an acknowledged write was lost.

**Cause.** The signal had its default action.

**Fix.** All daemons ignore it. As a request to stop, a repeated hangup would have forced the exit.

**Cost.** A daemon in a terminal outlives that terminal.

**Test.** `test_sighup_does_not_end_a_host` in `tests/fault/test_host_process.py`.
