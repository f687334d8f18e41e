# A graceful stop that the backup lacks counts as a crash

**Found by** a model's test of [a related fix](restore-fails-restarting-done-host.md). It has no script.

**How it shows.** A daemon stops gracefully after the backup, and starts after the restore. Its `crash_count` rises, and a running rollout that has
patched it fails it as "crashed". No guest or data is affected.

**Cause.** Only the host's record in etcd says that the previous process announced its stop.

**Fix.** None yet, and none has been tried. A host could report that it started from a `clean-stop` record, and the controller could then count
no crash of its immediate predecessor.

**Test.** `test_a_graceful_stop_that_the_backup_lacks_is_no_crash` in `tests/integration/test_etcd_restore.py`, an expected failure.
