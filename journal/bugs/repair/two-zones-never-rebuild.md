# With storage servers in two zones, a failed server's replicas are never rebuilt if it was most of its zone

**Found by** model-run tests of 0.3.0.

**How it showed.** Four servers were in one zone, and the only server of a second zone failed. Its logs stayed on two replicas long after `--storage-down-timeout`,
although two servers were free.

**Cause.** `ZoneRebuildDelays::record_lost_zones` extends the delay for as long as a zone is lost, unless there is exactly one zone or three remain. With two zones,
placement ignores them.

**Fix.** None yet.

**Tests.** `test_the_replicas_of_the_only_server_of_a_second_zone_are_rebuilt` in `tests/integration/faults/test_degraded_storage.py` is an expected failure.
