# One storage server with a slow link delays large flushes by seconds, because it is chosen to forward them

**Found by** model-run tests of 0.3.0.

**How it showed.** With one server's link at 3 MiB/s, flushes of 6 MiB took seconds instead of 0.04 s. With forwarding turned off, that link delayed nothing.

**Cause.** `PayloadForwarder::start_transfer` selects among shards that count as healthy whenever they are idle. A record is withheld from every replica until its
transfer ends, and `check_participants` never cancels a slow one.

**Fix.** None yet.

**Tests.** `test_a_large_flush_is_not_forwarded_through_a_slow_link` in `tests/integration/faults/test_slow_replica.py` is an expected failure.
