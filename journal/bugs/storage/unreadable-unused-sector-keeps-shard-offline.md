# One unreadable sector kept a shard offline forever

**Found by** an independent test of 0.3.0, model-run, with a FUSE device that fails reads.

**How it showed.** Two servers each had one unreadable sector in the unused part of a recycled segment. After a restart, both shards stayed offline, and a disk could
not be attached. An unreadable sector in the index's files had the same effect, and one in `identity` ended the daemon.

**Cause.** Recovery searches 25 MiB after the last batch for headers, in one request. Any `EIO` failed the start as an error of the device, so the shard repeated
the same read every 5 s, and never counted as damaged.

**Fix.** The search skips up to 64 unreadable blocks. One of them may have been the only proof of a corrupt batch, so the shard's unconfirmed replicas become
suspect. A failed read-ahead is repeated with the exact size.

Any other `EIO` still fails the start, so an unreadable batch is never taken for the end of the log. After three such attempts, each followed by a successful write
and direct read of a new file, the shard counts as damaged, and is rebuilt. `identity` is restored from the shards after two.

**Cost.** An unreadable block where the next batch would start, or at the start of the next segment, causes a rebuild, although it may be unused.
If two servers of a log are damaged at once, it waits as it does for two corrupt indexes.

**Tests.** `UnreadableStartTest` and `UnreadableLastBatchTest`
