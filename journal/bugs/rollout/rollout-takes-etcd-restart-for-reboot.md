# A rollout takes a restart of etcd by its package for the reboot, and can then have two members down

**Found by** model-run tests of 0.3.0.

**How it showed.** The upgrade restarted etcd, the command exited, and the machine rebooted 2 s later. With `--soak 0s`, the next member's command had started by then.

**Cause.** `observe_daemons` sets `was_down` while the command still runs, and `find_unmet_condition` accepts that as the reboot.

**Fix.** None yet.

**Tests.** `test_a_restart_of_etcd_during_the_command_is_not_the_reboot` in `tests/integration/drain/test_rollout_daemons.py` is an expected failure.
