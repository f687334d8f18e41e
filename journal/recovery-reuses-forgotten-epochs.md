# After a restore, a forced recovery reuses forgotten epochs (open)

**Found by** an independent test of the recovery fixes, model-run (`recovery_reuses_forgotten_epochs.py`).

**Symptom.** A disk was attached again after an etcd backup, while one server was down. The other two were lost, etcd was restored, and `storage recover` continued from the first.
When they returned, the disk read their data instead of the writes since the recovery. With equal epochs, it mixed both. A former owner that returned displaced the live one.

**Cause.** The recovery promises the highest epoch that etcd or an answering replica knows. Absent servers can have that epoch or a higher one, and positions are ordered by epoch.
[The fix for membership numbers](returning-servers-undo-recovery.md) does not cover epochs.

**Not tried.** The recovery could skip epochs as it skips membership numbers. All logs of a group share their epochs, and a running owner must still be able to continue.

**Test.** `ForgottenEpochTest.EpochThatTheBackupLacksDoesNotUndoARecovery` is the expected failure.
