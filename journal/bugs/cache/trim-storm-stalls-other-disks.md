# While many disks of a host trim small ranges, another disk's small flush takes seconds

**Found by** model-run tests of 0.3.0.

**How it showed.** 64 disks sent 4 KiB trims with a queue depth of 256, as `fstrim` does on fragmented file systems. Storage was idle for other hosts.

**Cause.** `write_zeroes` acknowledges each trim at once, and appends it as a record of its own, outside the dirty limits and the throttle. Nothing bounds the records in
flight, and `ReplicaSender::plan_batch` then takes half of the shard's CPU time.

**Fix.** None yet.

**Tests.** `test_small_trims_of_many_disks_do_not_delay_the_flush_of_another_disk` in `tests/integration/storage/test_disk_isolation.py` is an expected failure.
