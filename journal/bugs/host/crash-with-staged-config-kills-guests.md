# A config that was staged for a restart turned a daemon's crash into a takeover

**Found by** model-run tests of 0.3.0.

**How it showed.** `shards` was changed in the file, without a reload. After a crash, every daemon refused to start. A broken program or a
half-installed certificate had the same effect.

**Cause.** Each daemon executed the installed program, and read the config and TLS files again.

**Fix.** The launcher holds the executable, the config and the TLS files of the last daemon that served, and the daemon after a crash uses those.
Changed TLS files pass the same checks as in a running daemon. [The decision](../../decisions/failed-restarts.md) has the options.

**Cost.** A crash no longer upgrades the daemon. A launcher of 0.3.0 keeps the config and the TLS files, but not the program.

**Tests.** `test_only_a_reload_reads_the_config_file` and `test_a_crash_keeps_the_certificate_that_the_daemon_has_accepted` in
`tests/integration/faults/test_failed_restarts.py`; for the program,
`test_a_reload_neither_flushes_nor_loses_the_cache_and_survives_a_broken_program`.
