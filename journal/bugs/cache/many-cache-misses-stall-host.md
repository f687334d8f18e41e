# Many concurrent cache misses of one disk take quadratic CPU time, and stall other disks for seconds

**Found by** model-run tests of 0.3.0.

**How it showed.** 512 connections each had 256 scattered reads of 512 bytes in flight, within all NBD limits. The same reads in small batches were harmless.

**Cause.** `start_read` and `start_map_fill` in `overlay_cache.cc` search the list `fills_` for each miss, and only bytes bound that list.

**Fix.** None yet.

**Tests.** `test_the_cost_of_a_miss_does_not_depend_on_the_number_of_concurrent_misses` in `tests/integration/storage/test_disk_isolation.py` is an expected failure. It
compares the daemon's CPU time for the same reads, all at once and in batches.
