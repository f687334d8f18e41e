# A failed reload during a controller outage lost the guests

**Found by** model-run tests of 0.3.0.

**How it showed.** The reload got no restart lease, and its config had a syntax error. The controller returned and took the VM over before the file
was corrected.

**Cause.** The host stayed without a daemon until the operator had corrected the file, which only the restart lease made safe.

**Fix.** After a failed start, the launcher returns to the previous program and config at once, so a reload needs the lease no more than a crash does.
It is not refused. [The decision](../../decisions/failed-restarts.md) has the options.

**Cost.** After a failed reload, a corrected file takes effect only with another reload.

**Tests.** `test_a_failed_reload_returns_to_the_previous_config_without_a_controller` in `tests/integration/faults/test_failed_restarts.py`.
