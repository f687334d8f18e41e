# One eviction could visit the whole base layer

**Found by** a model-run review of the cache, and reproduced in a unit test.

**How it showed.** When a cache first filled with base blocks that several clones had read, one guest request promoted 55,000 of 61,000
blocks without returning to the event loop. The work grows with the cache.

**Cause.** `evict_batch` promoted blocks until the base layer's share was correct.

**Fix.** It promotes at most 4,096 blocks, and then evicts from the largest disk.

**Cost.** Until the promotions have caught up, that disk may lose blocks although it is below its share.

**Test.** `CacheMemoryTest.OneEvictionPromotesALimitedNumberOfBaseBlocks`
