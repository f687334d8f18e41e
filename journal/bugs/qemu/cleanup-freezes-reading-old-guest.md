# The end of a RAM copy freezes a reading guest of version 0.1

**Found by** an independent test of the QEMU fixes, model-run.

**Symptom.** A migration was refused during a storage outage of 20 s. Its guest, which version 0.1 had started under QEMU 7.2, froze for 15 s.

**Cause.** [QEMU's cleanup waits for the guest's requests](migration-cleanup-freezes-guest.md). The host ends that wait by failing them, but such a process would pass a failed read to its guest.

**The fix of version 0.2.0.** If the source ends such a migration while a read has stalled for 1 s or the storage lease has expired, it reports the outcome, but leaves QEMU's
stream open and unread. It cancels QEMU's migration when the stall ends, or when QEMU stops the guest or does not answer. The script's guest then saw no gap.

**Cost.** Until then, the guest keeps any throttle of the copy, and a new migration fails.

**What remained.** The guest freezes as before if QEMU's migration fails first, as after a failure of the destination, or ends in the first second of the stall.
The host cannot postpone a cleanup that QEMU starts. A graceful restart of the source's daemon during the stall closes the retained stream, and froze a guest
for 15 s (an independent test, model-run). A stop that waits for the stall's end was not tried. One completed migration or one boot ends the exposure.

**No fix exists in that process.** Its cleanup holds QEMU's global lock until every request has ended. The host can answer a read with data, which it
lacks during the stall, or with an error, which a disk without `rerror=enospc` passes to the guest. QEMU cannot change that property of a running
device. A failure of the destination starts the cleanup, so the only safe migration of such a process is none.

**Decision.** No later host runs a guest that the first build of version 0.1 booted, which is one with `device_set_version` 0. `cluster status` lists them,
a destination refuses them, and a daemon that finds one in its clean-stop record exits before it changes anything. A refusal of only the
processes that cannot repeat reads was not chosen: a guest that has left its first process still needs
[the write-through of unverified disks](write-cache-mode-lost-by-version-0-1.md). The deferred cleanup, that write-through and the recovery of a machine
from QEMU's command line are deleted, with their tests.

**Tests.** `test_a_host_refuses_to_start_and_leaves_the_guest_to_the_previous_release`, `MachineSelectionTest.AGuestWithTheFirstDeviceSetArrivesOnlyByABoot`.
`test_a_refusal_in_an_outage_leaves_a_reading_guest_running` and `AbortTest.CleanupDoesNotFreezeAnAdoptedGuest` cover the guests that remain.
