# A guest that zeroed large ranges was paused until the deadline

**Found by** an independent test of the pause, model-run.

**How it showed.** Of 8 migrations of a guest that zeroed four disks of 1 TiB, 6 or 7 aborted. Discards did no harm.

**Cause.** QEMU splits a write of zeroes, but not a discard, into consecutive NBD requests of 32 MiB, up to 64 for one request of the guest. The source took each for
a small guest request, so [serving the queue](small-reads-extend-pause.md) seemed faster than saving it. The admission underestimated the queue by the same factor.

**Fix.** A write of zeroes of exactly that size is a fragment: it fails at the stop, and does not count as a served request. Two runs of 8 migrations then all completed,
with pauses of 59 to 204 ms at a load average of 45.

**Tests.** `PauseTest.LargeWritesOfZeroes*`
