# A corrupt last batch became older data

**Found by** an independent test of the storage side, model-run.

**How it showed.** After a power loss, one copy of the last flush had a flipped bit and the other server was destroyed. The disk read the
previous version.

**Cause.** The engine cannot tell such a batch from a torn write, and drops it. The replica was unconfirmed, but the destroyed member
counted as an abstention.

**Fix.** That of [the lost member](returning-member-loses-writes.md). Replaying the batch was rejected: a torn, unacknowledged write would
turn flushed sectors into `EIO`.

**Cost.** The same.

**Tests.** `CorruptLastBatchBesideADestroyedMemberIsNotReadAsOlderData` in `quarantine_recovery_test.cc`.
