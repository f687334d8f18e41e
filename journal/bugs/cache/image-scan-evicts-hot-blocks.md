# One scan of a base image evicted other disks' frequently read blocks

**Found by** an independent test of the cache, model-run.

**How it showed.** On a host with 30 clones, a disk that read the same 32 MiB missed on every pass after one clone had
scanned the image.

**Cause.** The base layer competed for memory with its size divided by the number of clones, including the blocks that were
read only once.

**Fix.** The blocks by which its small queues exceed their target count in full. Those that were read repeatedly are promoted
before they can cause an eviction.

**Cost.** Base blocks that only one clone has read so far stay cached for a shorter time.

**Tests.** `CacheMemoryTest.ScanOfABaseImageDoesNotEvictAnotherDisksRepeatedlyReadBlocks`,
`CacheMemoryTest.RepeatedlyReadBaseBlocksKeepTheWeightOfTheirClones`
