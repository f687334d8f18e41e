# A reload into an empty program file ended the launcher

**Found by** a model-run test of the launcher's return to the last working program.

**How it showed.** The installed `handoff-host` had 0 bytes, as after a copy to a full file system. After `SIGUSR2` the launcher exited with code 0, which killed the
guests and lost their unflushed writes. With an invalid ELF header instead, it returned to the previous program.

**Cause.** `execvpe` runs a file of unknown format with `/bin/sh`, which exits with code 0. The launcher took that code for the end of a graceful stop.

**Fix.** Exit code 0 ends the launcher only if that daemon has served, or if no daemon has had clients. Otherwise it counts as a crash. A running launcher of 0.3.0 keeps the bug.

**Cost.** None.

**Tests.** The case `true` of `test_a_reload_neither_flushes_nor_loses_the_cache_and_survives_a_broken_program` in `tests/integration/faults/test_daemon_restart.py`.
