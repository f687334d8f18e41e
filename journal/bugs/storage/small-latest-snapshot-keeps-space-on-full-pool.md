# On a full pool, deleting all snapshots of a disk frees nothing if the latest one was small

**Found by** model-run tests of 0.3.0.

**How it showed.** A disk had snapshots of 200 MiB and 1 MiB, and had overwritten 160 MiB of the first. After both deletions, another disk still got `ENOSPC`.

**Cause.** `LayerCopier::check_seal_frees_space` counts only the direct parent, and not the layers without a snapshot below it. `check_copy_fits` refuses their merge on a
full server.

**Fix.** None yet.

**Tests.** `test_deleting_all_snapshots_frees_space_although_the_latest_is_small` in `tests/integration/storage/test_snapshot_space.py` is an expected failure.
