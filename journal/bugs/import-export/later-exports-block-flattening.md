# Exports that start after a flattening keep it pending, and its image undeletable, for as long as they overlap

**Found by** model-run tests of 0.3.0.

**How it showed.** Each backup of two clones started before the previous one had ended. The flattening of their origin did not complete until they stopped.

**Cause.** `release_replaced_chain` needs an instant at which no reader is pinned. `pin_layers` records no `chain_version`, so an export of the new chain counts as a
reader of the old one.

**Fix.** None yet.

**Tests.** `test_a_flattening_does_not_wait_for_exports_that_start_after_it` in `tests/integration/storage/test_flattening.py` is an expected failure.
