# With a small dirty limit and many disks, writes stalled for 30 s

**Found by** an independent test of the cache, model-run.

**How it showed.** With `--max-dirty 1M` and 64 idle disks, a write waited for 30 s after each 512 KiB. The
[fix for blocked disks](blocked-disks-exhaust-reserve.md) had introduced this.

**Cause.** The reserve could grow to half of the limit, where a writer stops, but background writeback started only above half.

**Fix.** The threshold is 4/7 of the part outside the reserve, which is half of the limit unless the reserve has grown. It is also
evaluated when a disk is attached.

**Test.** `BlockedDiskTest.WritebackStartsBeforeTheReserveOfManyIdleDisksBlocksAWrite`
