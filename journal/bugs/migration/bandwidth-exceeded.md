# A drain sent twice its `--bandwidth`

**Found by** an independent test of version 0.1, model-run.

**How it showed.** A host sent 20.6 MiB/s with a limit of 10 MiB/s.

**Cause.** Writeback and the hot set each had the whole limit. Each disk of a VM also had a fixed part of it, even an idle one.

**Fix.** One token bucket for each migration serves the writeback of all disks and the hot set.

**Not changed.** QEMU paces the RAM copy itself. That copy starts after the backlog and the hot set, so only the guest's new writes add to it.
A migration keeps the share of a drain's limit with which it started, so the last VM does not use the shares of those that have left.
That is slower than necessary, but within the limit.

**Cost.** A limited migration takes up to twice as long.

**Test.** `PauseTest.WritebackAndTheHotSetShareTheBandwidthLimit`
