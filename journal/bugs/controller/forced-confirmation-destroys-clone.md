# `catalog confirm --force` deleted the parent of an unrecorded clone

**Found by** model-run tests of 0.3.0.

**How it showed.** A snapshot and a clone followed the last backup. The runbook's `--force` removed the record of the snapshot's disk, and the clone could no longer be exported.

**Cause.** The removal deleted the disk's logs, which had become the snapshot's layer.

**Fix.** A removal only forgets logs, and so does the collection of an unconfirmed layer or of an unconfirmed interrupted import. The runbook now exports before it deletes. See [the decision](../../decisions/data-after-a-lossy-recovery.md).

**Cost.** The space stays in use until `cluster delete-unrecorded`.

**Tests.** `RecoveredDataTest.ForcedRemovalKeepsTheParentOfAnUnrecordedClone`
