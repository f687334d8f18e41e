# A rollout took a graceful restart across a restore for a crash

**Found by** an independent test of the rollouts, model-run.

**How it showed.** A host that had been patched with a reboot restarted its daemon while etcd was restored. The rollout failed it as "crashed".

**Cause.** [After a restore](restore-fails-patched-hosts.md) the runner compared `crash_count` with 0, so the reboot counted again.

**Fix.** If the restored rollout or host record has the incarnation that the runner knows, its counter is the baseline.

**Cost.** None.

**Related.** If the backup preceded the stop, [the controller itself counted a crash](restore-counts-graceful-stop-as-crash.md).

**Test.** `test_a_graceful_restart_across_a_restore_is_no_crash_of_a_rebooted_host` in `tests/integration/test_etcd_restore.py`.
