# A guest with many outstanding reads was paused until the deadline in every attempt

**Found by** an independent test of the pause, model-run.

**How it showed.** A guest with 64 uncached reads of 1 MiB outstanding on a 1 Gbit/s link never migrated.

**Cause.** The pause waited for every read, and the estimate had no term for that.

**Fix.** QEMU's reads fail at the stop and [move with the guest](throttled-writes-extend-pause.md). The release of a
standalone disk waits only for writes and flushes. For a guest that cannot repeat a read, the admission counts the reads in
flight.

**Cost.** An interrupted read is made twice. A stand-in guest whose reads take most of the deadline is refused.

**Tests.** `SlowReadTest.*`
