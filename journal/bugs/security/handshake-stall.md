# More than 2,048 stalled TLS handshakes, which need no certificate, block a shard's new connections

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** Clients stop after the first byte of their handshake. A new client gets no answer until they time out.

**Cause.** `HandshakeQueue` has at most 2,048 incomplete handshakes, and cancels none of them for another within their 10 s.

**Fix.** None yet.

**Tests.** `test_stalled_handshakes_do_not_block_a_new_client` in `tests/integration/deployment/test_stalled_handshakes.py` is an expected failure.
