# A recovery from a partly copied replica reported a state that it did not have

**Found by** an independent test of the storage side, model-run.

**How it showed.** The disk had the last 16 of 48 lost writes, and the report named an earlier record. Their versions also outranked later
writes.

**Cause.** A catch-up writes over the old data, and the recovery looked only at the replica's position.

**Fix.** The plan asks each replica for versions beyond its position, and reports a mixture as a certain loss. The recovery lowers those
versions on the source, and empties every other replica that has any. A source without a record gets an empty first one, because the version
0 means unallocated. Raising the position instead was rejected: a running owner would take it for its own records. The script still exits
with 1, because it expects the old sectors, which are overwritten.

**Cost.** One new request. The newer sectors are rewritten once, and the other members copy the whole log.

**Tests.** `PartlyCopiedSurvivorTest` in `lost_member_test.cc`.
