# Many blocked disks stopped the writes of a healthy one

**Found by** an independent test of resource limits, model-run.

**How it showed.** After 32 disks without a quorum had written 512 KiB each, a write to a healthy disk got no reply.

**Cause.** A disk's share of the dirty limit's reserve was checked before a write, so each disk could take 64 blocks, however
few were left.

**Fix.** `DirtyLimiter` returns the number of blocks that a disk may add, and a write enters in parts of that size, down to
one block. The reserve has at least two blocks for each disk, up to half of the limit.

**Cost.** A limit of less than 16 KiB for each attached disk is too small for that guarantee. One disk can no longer fill the
reserve with its last write.

**Tests.** `BlockedDiskTest.LargeWritesOfBlockedDisksLeaveAPartOfTheReserve`
