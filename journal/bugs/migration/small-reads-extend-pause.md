# A guest with a deep queue of small reads no longer migrated

**Found by** an independent test of the pause, model-run.

**How it showed.** A guest with 1,024 uncached reads of 4 KiB outstanding on a 1 Gbit/s link was paused until the deadline in
every attempt. The [fix for large reads](outstanding-reads-extend-pause.md) had introduced this.

**Cause.** The source failed every request 20 ms after the stop. QEMU sends 48 KiB of state for each failed request, so reads
of 4 MiB in total became 48 MiB in the pause.

**Fix.** The source serves a request that costs less than its saved state, for as long as storage answers faster than the
state could be sent. It ends at 80% of the deadline: without that limit, an abort waited for the rest of the queue.

**Cost.** The rule assumes 1 Gbit/s unless the admission has measured the link. On a faster one, it may serve a queue that would have been sent sooner.

**The remainder.** A queue that could be neither served nor sent within the deadline aborted after a pause, because QEMU sends only 16
requests at once and the admission did not see the rest. It now samples `inuse` of every virtqueue through the monitor, and estimates
the time from each disk's rate of service. A first version used the rate of the whole VM, so that a second, fast disk hid the queue.
It also [refused queues that fit](deep-queue-refused-needlessly.md).

**Tests.** `SmallReadTest.*`
