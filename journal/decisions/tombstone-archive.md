# Tombstones outside memory

**Problem.** Every deleted log kept a `Replica`, an `OpenLog` and a `StoredLog` on each of its servers forever, and every start loaded them. A pool that
creates and deletes disks would run out of memory with no data stored.

| Option | Why not |
|---|---|
| Expire tombstones | A delayed `CreateLog` or a frozen controller has no time bound, so a deleted log could return. A removed replica must also keep its promised epoch. |
| Smaller objects | Still unbounded |
| Skip tombstones at a start, and load them during replay | Replay of a drop would create the log without its attributes, unless every operation first looked it up |

An unused tombstone's attributes are written under their own key with a checkpoint. Only then are its objects destroyed. A request for a log that is not in memory
looks that key up, and restores the tombstone with an ordinary logged `set_attributes`, so replay needs no change. The price is one index lookup for each request to an
unknown log, and one sync for the first request to an archived one.

The difficulty is that entries used to live forever, and tasks kept references to them. A task now pins the log ID. The pin also closes a race of the lookup: without
it, a log could be created, deleted and archived while a request was reading an older snapshot. The callback of a cancelled import holds no pin, so archiving first waits
for every earlier write.

After 3,000 disks were created and deleted, a restarted server had 252 more resident bytes for each, in one run.
