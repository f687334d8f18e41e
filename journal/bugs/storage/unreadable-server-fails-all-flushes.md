# Read errors on one server failed every disk's flushes

**Found by** an independent test of 0.3.0, model-run, with a FUSE device that fails reads.

**How it showed.** One device had four unreadable sectors in each segment, or failed every read. Under random overwrites, its server became full at 50% live,
stayed `up`, and guests got `ENOSPC`.

**Cause.** Garbage collection skipped every extent of a failed request, and told nobody, so their segments were never released. A read error counted as damage
of single blocks whenever the device could still write.

**Fix.** Garbage collection reads the extents of a failed request alone and then block by block, copies what is intact, and has the rest repaired from a peer.
After a repeated read error, the engine reads a new batch back, and faults if that fails too. Hosts then continue with the other two replicas.

Storing an unreadable block as a lost extent would free the segment without a peer. It was rejected, because the device may return the last intact copy later.

**Cost.** One more write and read for each unreadable block. A device that fails reads at random can take its shard offline for 5 s at a time.
A segment with an unreadable batch header still waits about 20 s for a scan of the index.

**Tests.** `UnreadableCollectionTest`. `CollectionResumesWithoutWritesAfterItsPassesHaveFailed` relied on an engine that survives the failure of every read. It now makes every stored block unreadable.
