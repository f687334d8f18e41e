# A rollout counted an etcd learner as a voter

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** With two voters and a learner, it rebooted a voter's machine.

**Cause.** The client of etcd did not read `isLearner`.

**Fix.** `Node.is_learner` has it, and the check counts only voters.

**Cost.** None.

**Test.** `test_an_etcd_learner_is_not_part_of_the_quorum`
