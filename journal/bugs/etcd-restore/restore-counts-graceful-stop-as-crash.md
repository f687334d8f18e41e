# A graceful stop that the backup lacked counted as a crash

**Found by** a model's test of [a related fix](restore-fails-restarting-done-host.md).

**How it showed.** A daemon stopped gracefully after the backup, and started after the restore. Its `crash_count` rose, and a running rollout that
had patched it failed it as "crashed". A graceful stop that reached no controller counted as well.

**Cause.** Only the host's record in etcd said that the previous process had announced its stop.

**Fix.** `clean-stop` lists the last 16 processes that stopped gracefully with no crash after them, and the next process reports that list. The
controller counts no crash if the recorded process is on it.

**Cost.** Two optional fields. A stop of an earlier release still counts if etcd lacks its announcement.

**Tests.** `CrashCountTest`, and `test_a_graceful_stop_that_the_backup_lacks_is_no_crash` in `tests/integration/test_etcd_restore.py`.
