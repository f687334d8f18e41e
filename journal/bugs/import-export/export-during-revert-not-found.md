# `disk export` fails with `not_found` for an existing disk if the disk is reverted meanwhile

**Found by** the check of the snapshots' promises.

**How it showed.** The error names a log's ID.

**Cause.** The revert deletes the logs that the export reads, and the export passes the storage server's error on.

**Fix.** None yet.

**Tests.** `test_an_export_does_not_report_a_disk_as_missing_after_its_revert` in `tests/integration/storage/test_flattening.py` is an expected failure.
