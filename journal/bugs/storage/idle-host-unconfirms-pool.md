# An idle host's old pool time made every server unconfirmed

**Found by** an independent test of the storage side, model-run. The fix in [rollback-with-boot-record.md](rollback-with-boot-record.md) caused it.

**Symptom.** The storage machines and the controller rebooted while a host was idle. That host's next request made the servers log lost time,
and with one server down, a crashed host's VM did not restart.

**Cause.** The pool time was one number that each leader continued from lower bounds, or began anew. Shards took it for an upper bound, so any node with
an older, higher value appeared to prove that they had lost time.

**Fix.** Nobody continues another's clock. Each leader's has a random ID, a shard takes its upper bound only from that leader, and only times with the same ID
are compared. Hosts and later leaders pass on lower bounds for each ID. A leader whose own clock may have lost time takes a new ID.

**Cost.** A revert is not detected by its lost time if neither the leader nor the acquiring host knows the snapshot's ID. Each request and response has 10 more bytes.

**Test.** `PoolTimeTest`.

**Since replaced or removed:** `PoolTimeTest`. See [the index](../../README.md#tests-that-no-longer-exist).
