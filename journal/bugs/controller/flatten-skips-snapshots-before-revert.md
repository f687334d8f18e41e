# `disk flatten` succeeds although the disk's snapshot from before a revert still needs the base image

**Found by** model-run tests of 0.3.0.

**How it showed.** A clone took a snapshot, was reverted to its origin and was flattened twice. `image delete` was still refused.

**Cause.** `LayerCopier::find_chain_root` follows only the present chain, so the copy is inserted below one of the disk's two root layers.

**Fix.** None yet.

**Tests.** `test_a_flattening_covers_the_snapshots_from_before_a_revert` in `tests/integration/storage/test_flattening.py` is an expected failure.
