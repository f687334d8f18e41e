# A disk can use twice its size after its snapshot is deleted

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** A disk overwrites 16 MiB of a deleted snapshot, and the servers keep both versions.

**Cause.** The snapshot's layer stays below the disk's overlay, and is merged only after the disk's next snapshot.

**Fix.** None yet.

**Tests.** `test_a_disk_frees_the_data_of_a_deleted_snapshot_that_it_overwrites` in `tests/integration/storage/test_snapshot_space.py` is an expected failure.
