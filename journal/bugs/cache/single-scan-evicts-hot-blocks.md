# One scan of a base image evicted the hot blocks of a small, full cache

**Found by** an independent test of the cache, model-run.

**How it showed.** With 60 clones in 128 MiB, 99 of 112 MiB of hot blocks missed after one sequential read of the image.

**Cause.** The scan's share was no larger than its readahead, so prefetched blocks were evicted before their read. The eviction history took that read for a second one.

**Fix.** The history records whether a block had been read. A read does not promote one that had not. Omitting such blocks from the history would be
wrong: a read that joins a prefetch in flight is not counted either, and the next clone's scan must still admit the image.

**Cost.** None measured.

**Test.** `CacheMemoryTest.ScanOfABaseImageInAFullCacheDoesNotEvictTheClonesRepeatedlyReadBlocks`
