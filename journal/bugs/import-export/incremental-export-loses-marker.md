# An incremental export to a full file system passed for a whole disk

**Found by** an independent test of backups, model-run.

**How it showed.** The output's file system had space for the changes, but not for the last 8 KiB. The export succeeded, and `disk import` restored it as a disk of mostly zeros.

**Cause.** A bitmap marks the file as incremental. `qemu-img bitmap --add` stores it when it closes the image, and exits with 0 even if that fails.

**Fix.** The export reads the marker back with the import's function, and fails without it.

**Cost.** One `qemu-img info` for each incremental export.

**Tests.** `test_an_incremental_export_fails_if_its_marker_does_not_fit`
