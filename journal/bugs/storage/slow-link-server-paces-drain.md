# One storage server with a slow link limits a drain's writeback to that rate, although a quorum is fast

**Found by** model-run tests of 0.3.0.

**How it showed.** With one server's link at 6 MiB/s, a drain of 256 MiB of dirty data took over 12 s instead of about 1 s.

**Cause.** `ShardClient::get_health` calls a shard slow only if its latency is high, but the host's windows shrink until that link's queue is below the threshold. The
shard stays healthy, so `LogLeader::has_capacity` waits for it.

**Fix.** None yet.

**Tests.** `test_the_writeback_of_a_drain_outruns_a_server_with_a_slow_link` in `tests/integration/faults/test_slow_replica.py` is an expected failure.
