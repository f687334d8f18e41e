# While the storage device in a host's zone is stalled, almost every uncached read waits 500 ms for it

**Found by** model-run tests of 0.3.0.

**How it showed.** A clone read its image about once a second. The other two servers were idle, and the delay lasted as long as the stall.

**Cause.** `HedgedRead` ranks a replica by `is_responsive` and not by `Health::kStalled`, and its penalty ends after 1 s. Once the hedge budget is spent, each read is
hedged only after `kHedgeDelayWithoutBudget`.

**Fix.** None yet.

**Tests.** `test_reads_avoid_the_stalled_device_of_the_server_in_the_hosts_zone` in `tests/integration/faults/test_slow_replica.py` is an expected failure.
