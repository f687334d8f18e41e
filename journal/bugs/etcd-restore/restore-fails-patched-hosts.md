# A restore of etcd during a rollout failed every patched host

**Found by** an independent test of the operator's tools, model-run.

**How it showed.** Each host that had restarted gracefully since the backup was failed as "crashed". A restore that lowered the counter hid a real crash.

**Cause.** The rollout compared only `Host.crash_count`, which the restored controller derives anew from an old record.

**Fix.** A crash needs a new incarnation as well. While the incarnation is unchanged, the rollout follows the counter. Across a restore of a backup that lacks
the incarnation, any new one that the controller counts is a crash.

**Cost.** A patched host that restarts gracefully once more during the restore fails. `host show` still counts one crash for the restarts that the backup lacks.

**Test.** `test_a_restore_does_not_make_a_patched_host_appear_to_have_crashed` and `test_a_restore_does_not_hide_the_crash_of_a_patched_host`
