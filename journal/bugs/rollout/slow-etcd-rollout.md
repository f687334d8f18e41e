# A slow etcd disabled a rollout's quorum check

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** With 600 ms to etcd, every member was shown as `down`, and a command started that cost etcd its majority.

**Cause.** A member was down after 500 ms, and only nodes that were up counted as colocated.

**Fix.** Nodes count [in any state](rollout-forgets-restarted-etcd.md). The timeout of a member's status grows with the time that the member
list has just taken.

**Rejected or failed.** A fixed timeout of 3 s would delay every `cluster status` by that much while one member is frozen.

**Cost.** None.

**Test.** `test_a_slow_etcd_is_up_and_its_quorum_is_checked`
