# A hang in the allocation of a segment never took the shard offline

**Found by** the search for other cases of [the hung device](hung-device-reported-healthy.md), model-run, and shown in a unit test.

**How it showed.** Writes waited for a segment whose file operation hung, while the engine reported no pending write, which is what takes a shard offline after 30 s.

**Cause.** Only the write and the sync of a batch were timed.

**Fix.** The wait for a segment counts too, for as long as one pass of the segment maintenance lasts. A full file system fails each pass quickly, and so stays online.

**Cost.** None.

**Test.** `WriteThatWaitsForAHungSegmentAllocationIsPending` in `space_test.cc`.
