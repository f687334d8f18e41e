# A filling pool can refuse a small disk before a faster, large one

**Found by** an independent test of 0.3.0, model-run.

**How it showed.** A disk of 256 GiB wrote to all of its segments, and filled the pool. A disk that grew a quarter as fast got `ENOSPC` first, and `cluster status` named it.

**Cause.** `GrowthLimiter` measures each log, and gives each the whole allowance. A disk has up to 8 logs, so it can grow 8 times as fast as a disk with one before it ranks above it.

**Fix.** Open. A server does not know which logs form a disk: their labels are opaque to it, and they may be on different shards. A fix needs a disk ID in each
replica's attributes, and a sum of the growth across shards.

**Cost.** No data is lost, and the large disk is refused later. Deleting or trimming data ends both refusals.

**Tests.** `DiskGrowthTest.FasterDiskWithSeveralLogsIsRefusedFirst` is an expected failure.
