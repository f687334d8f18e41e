# Every rebuild selected a server with an offline shard

**Found by** an independent test of the storage side, model-run.

**How it showed.** The last logs of a lost server stayed degraded.

**Cause.** That server was up and the emptiest, and no failure was remembered.

**Fix.** A replacement excludes offline shards and servers that need a replacement, and tries a failed destination last. New logs only rank
such servers last, so that a pool of three keeps working.

**Cost.** None.

**Tests.** `ReplacementChoiceTest` in `repair_order_test.cc`.
