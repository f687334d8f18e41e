# A full cache never admitted a base image that every clone read

**Found by** an independent test of the cache, model-run.

**How it showed.** On a host with a full cache, 30 clones read a 48 MiB image in turn, and each read all of it from storage.
The [fix for scans](image-scan-evicts-hot-blocks.md) had introduced this.

**Cause.** Base blocks that were read once get only one disk's share, so they were evicted before the next clone read them.
The eviction history, which admits such blocks, was only as large as that share.

**Fix.** The base layer's history has one entry for each block of the cache's capacity.

**Cost.** 2 bytes for each block of the capacity. A full cache reads a new image two to three times before it holds all of it.

**Test.** `CacheMemoryTest.FullCacheAdmitsABaseImageThatTheClonesReadInTurn`
