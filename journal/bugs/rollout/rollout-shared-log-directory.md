# A rollout on another machine failed a host whose command still ran

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** With the log directory on NFS, `rollout resume` failed the host at once.

**Cause.** The command's files were taken as proof that its processes are visible.

**Fix.** The record names the machine ID and the PID namespace too. Only a runner that matches trusts an empty process table, or starts a
prepared command.

**Cost.** A runner in a new container waits for `--exec-timeout` or `--assume-ended`.

**Test.** `test_a_runner_that_shares_only_the_log_directory_does_not_fail_a_running_command`
