# `disk revert` of a clone accepts a snapshot older than its origin, and then refuses the origin

**Found by** model-run tests of 0.3.0.

**How it showed.** A clone of a disk's second snapshot was reverted to the first, which the guide says is refused. The revert to its origin then failed.

**Cause.** `find_revert_layer` accepts every layer of the disk's present chain, and no record keeps a clone's origin.

**Fix.** None yet.

**Tests.** `test_a_clone_can_be_reverted_to_its_origin_but_not_to_an_ancestor` in `tests/integration/storage/test_flattening.py` is an expected failure.
