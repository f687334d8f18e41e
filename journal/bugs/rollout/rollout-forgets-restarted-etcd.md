# A rollout rebooted two of three etcd machines

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** A member that was down when its machine's command started, and then returned, counted as one that stays up.

**Cause.** The rollout stored the nodes that were up on the machine, once.

**Fix.** It stores the machine's addresses, and finds its nodes in any state at each check. Only the wait for health uses the nodes that
were up.

**Cost.** None.

**Test.** `test_an_etcd_member_that_returns_during_the_command_counts_as_rebooting`
