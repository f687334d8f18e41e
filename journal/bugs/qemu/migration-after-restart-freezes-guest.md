# A migration soon after a restart stopped the guest for seconds

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** After a graceful restart of 17 s, a migration stopped the vCPUs for 13 s.

**Cause.** QEMU waits up to 16 s between attempts to reconnect a disk, and a stop waits for the disk's requests.

**Fix.** After an adoption, the copy waits until each queue of each disk has been seen without a request in flight, or for 17 s.
Waiting for an NBD session instead would delay every idle disk, which reconnects only at its next request.

**Cost.** A guest with a queue that is never empty migrates no earlier than 17 s after the restart.

**Tests.** `test_the_memory_copy_after_a_graceful_restart_waits_until_qemu_has_reconnected`
