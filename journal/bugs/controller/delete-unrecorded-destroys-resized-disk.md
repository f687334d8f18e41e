# `delete-unrecorded --all` deleted a log of an unconfirmed disk

**Found by** model-run tests of 0.3.0.

**How it showed.** A disk grew by a second log after the last backup. After a lossy recovery of the catalog, the runbook's `cluster delete-unrecorded --all` deleted that log.

**Cause.** The log has no label, and only the disk's size record lists it, so it counted as nobody's.

**Fix.** No volume is deleted while a record needs a confirmation, or while a host uses it. The second rule also stops `--volume-id` from deleting a volume under a running guest. A volume's ID now selects the logs of its size record too. See [the decision](../../decisions/data-after-a-lossy-recovery.md).

**Cost.** Space is freed only after the last confirmation, and with every host and server answering or removed.

**Tests.** `RecoveredDataTest.LogsOfALostResizeAreNotDeleted`, `RecoveredDataTest.VolumeThatAHostServesIsDeletedOnlyAfterItsFlush`
