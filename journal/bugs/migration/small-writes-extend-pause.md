# A deep queue of small writes aborted every migration on slow storage

**Found by** an independent test of the pause, model-run.

**How it showed.** With 256 writes of 16 KiB outstanding and devices of 12 MiB/s, each attempt aborted after 275 to 301 ms.

**Cause.** After the stop, the source served every write of up to 16 KiB. Such a write enters the cache at once, so the whole queue
became dirty data for the final flush.

**Fix.** It serves only a write that the measured writeback rate flushes in less time than its saved state needs. QEMU repeats the rest.

**Cost.** If that rate is below what the final flush would reach, as with `--bandwidth`, more requests are saved than necessary.

**Test.** `PauseTest.SmallWritesAreSavedIfThatIsFasterThanFlushingThem`
