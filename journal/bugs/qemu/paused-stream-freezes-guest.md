# Pausing the RAM stream froze the guest for 10 s

**Found by** an independent test of migrations, model-run.

**How it showed.** The admission failed in the second pass of a RAM copy under QEMU 10, because the destination had lost storage or the
guest had started a deep queue. The guest froze for 10 s, and the migration aborted because QEMU did not answer.

**Cause.** With `auto-converge`, a timer of QEMU 10 synchronizes the dirty bitmap if no pass has ended for 5 s. It holds the global lock,
and waits for the migration thread, which was blocked in a write to the paused stream. A destination that stops reading blocks the same write.

**Fix.** If that timer can be due and QEMU has not answered for 30 ms, the relay reads ahead until it answers. At 16 MiB it ends the transfer.

**Rejected.** Aborting at the first such freeze would discard a long copy in any outage of 5 to 10 s.

**Cost.** A paused copy advances by a few hundred KiB every 5 s, so one that had almost ended can reach the stop. It then aborts at the deadline.

**Tests.** `MemoryStreamTest.BlockedWriteEndsOnlyIfItFreezesQemu`, `MemoryStreamTest.FreezeThatOutlastsTheReadAheadEndsTheCopy` for the relay, and `BlockedStreamTest.*` for its condition. Only the script covers QEMU's timer. With a stream of
12 MiB/s and a stopped destination QEMU, it saw a freeze of 1.5 s without the fix and of 39 ms with it.
