# A `snapshot create` that is rejected for lack of space still seals the disk, which blocks its export

**Found by** model-run tests of 0.3.0.

**How it showed.** The pool had less room than the disk's unflushed writes. The command exited with 1, and `disk export` was then refused with "a snapshot is still
switching".

**Cause.** `DiskSealer::apply_seal` erases the snapshot after `kNoSpace` from the owner, but the recorded seal stays, and `LayerCollector::finish_seal` repeats it.

**Fix.** None yet.

**Tests.** `test_a_snapshot_rejected_for_lack_of_space_has_no_effect` in `tests/integration/storage/test_snapshot_space.py` is an expected failure.
