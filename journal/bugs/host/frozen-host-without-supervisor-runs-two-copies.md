# A frozen host whose supervisor died ran its guest beside the replacement

**Found by** model-run tests of 0.3.0.

**How it showed.** After `SIGSTOP` of the launcher and `SIGKILL` of `handoff-supervisor`, the old guest executed without a limit.

**Cause.** The supervisor armed its pipe only once the daemon's connection had closed. A frozen daemon keeps that open, and starts no other
supervisor.

**Fix.** The supervisor arms the pipe at the registration, with `SIGSTOP` instead of `SIGKILL`, and the next supervisor continues the guest. The death
of a supervisor between two daemons therefore no longer kills the guests. The kernel closes a dying process's descriptors one by one, so its `SIGSTOP`
could follow the next supervisor's `SIGCONT`. The daemon therefore waits for the exit of the process, whose ID it reads from the shared timer
(`F_GETOWN`); the registration's format is unchanged.

`O_ASYNC` on the daemon's end of the connection would also cover a supervisor of 0.3.0, but not the death of both processes at once. It was not built.

**Cost.** The guests are stopped from a supervisor's death until the next one runs, and for as long as none can be started. The supervisor has two
more descriptors for each guest. One of 0.3.0 keeps the bug until it exits.

**Tests.** `CrashStopsTheGuestsUntilADaemonRegistersThemWithANewSupervisor` in `tests/unit/supervisor/supervisor_test.cc`. It replaces a test that
expected the kill.
