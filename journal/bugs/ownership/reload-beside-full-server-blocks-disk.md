# With one server full and one down, a reload or crash of the host's daemon blocks a disk's reads and discards

**Found by** model-run tests of 0.3.0.

**How it showed.** A flush had failed with `ENOSPC` after its records had reached one server. Reads and discards worked until the reload. From then on every request
waited, so the disk could not free the space.

**Cause.** `ReplicatedLog::recover_and_start_epoch` adopts that server's tail, and waits for an epoch start behind it, which the full server refuses. `drop_refused_tail`
needs two votes without the tail. A running owner withdraws such records.

**Fix.** None yet.

**Tests.** `test_a_reloaded_host_serves_reads_and_discards_beside_a_full_and_a_down_server` in `tests/integration/faults/test_degraded_storage.py` is an expected failure.
