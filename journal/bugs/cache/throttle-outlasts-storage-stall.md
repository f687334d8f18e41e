# After a storage stall, a migration's write throttle slows the disk to 12 writes per second on healthy storage

**Found by** model-run tests of 0.3.0.

**How it showed.** All servers stalled for 20 s during a RAM copy, with one write in flight. The disk's rate fell from 5,000 writes per second, and stayed low for over 10
s after the stall.

**Cause.** `ThroughputMeter` decays only while records are in flight. The stall remains in the rate by which `WriteThrottle::get_reply_time` paces, and the paced writes
add almost no such time.

**Fix.** None yet.

**Tests.** `test_the_write_throttle_of_a_migration_ends_with_a_stall` in `tests/integration/drain/test_estimates_after_stall.py` is an expected failure.
