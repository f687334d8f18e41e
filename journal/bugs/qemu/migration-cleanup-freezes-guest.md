# The end of a RAM copy froze a guest of QEMU 7.2 until storage returned

**Found by** an independent test of recent fixes, model-run.

**How it showed.** A migration was refused or cancelled during a storage outage of 25 s, and the running guest froze for 20 to 23 s. A process that
an earlier release had started froze for 1.5 s after each abort on stalled storage.

**Cause.** Before 9.1, QEMU's cleanup of any migration drains all disks with the global lock held, also while the guest runs. Since
[an earlier fix](../migration/abort-stops-guest-again.md), the host failed no request of a running guest, so nothing ended that wait.

**Fix.** After a RAM copy under such a QEMU, the host also fails the requests of a running guest, until the cleanup has ended. The status `failed`
precedes the cleanup, so the host waits until `query-yank` no longer lists the migration, and sends its own `cont` only then. The first script then
saw pauses of 28 ms.

**Cost.** If QEMU 7.2 does not answer for 20 ms before its cleanup has ended, the guest stops once more, also if QEMU was only slow.
With 1,024 queued writes, 4 of 8 cancellations had a second stop, of 130 to 200 ms.

**Tests.** `AbortTest.Cleanup*`, `AbortTest.SlowCleanupOfQemu10DoesNotStopTheGuest`
