# A restore that lacked a rollout made its commands run twice

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** The runner exited with "does not exist". The same command line then ran a second command beside the first.

**Cause.** The runner stored its record again only over an older one. The guard of the admission never applied, because the cordon of an
unknown rollout was passed to `operator`.

**Fix.** The runner also stores a missing record. The controller remembers the last 1,000 deleted rollouts, and refuses those. An adopted
cordon keeps its owner.

**Rejected or failed.** Without the list of deletions, a suspended runner would revive a rollout that an operator had cancelled and deleted.

**Cost.** None.

**Test.** `test_a_running_rollout_survives_a_backup_that_lacks_it` and `CordonTest.ARunnerCannotStoreADeletedRolloutAgain`
