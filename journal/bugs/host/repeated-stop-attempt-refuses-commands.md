# A graceful stop that returned to its first step refused the commands that would end it

**Found by** an independent test of the host, model-run.

**How it showed.** On a full pool, a disk became dirty after its first flush. The stop then waited for it, but stayed `restarting`, so that the
disk could not be detached and no VM could leave.

**Cause.** The next attempt kept the announcement and the refusal of commands.

**Fix.** A failed attempt withdraws both. The controller still counts the long run lease that it has granted, and a new leader learns it from the reports.

**Test.** `RepeatedAttemptAcceptsCommands` in `tests/simulation/fleet/graceful_stop_test.cc`.
