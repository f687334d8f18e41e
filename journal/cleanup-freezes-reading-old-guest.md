# The end of a RAM copy freezes a reading guest of version 0.1 (open)

**Found by** an independent test of the QEMU fixes, model-run (`cleanup_freezes_reading_old_guest.py`).

**Symptom.** A migration was refused during a storage outage of 20 s. Its guest, which version 0.1 had started under QEMU 7.2, froze for 15 s.

**Cause.** [QEMU's cleanup waits for the guest's requests](migration-cleanup-freezes-guest.md). The host ends that wait by failing them, but such a process would pass a failed read to its guest.

**Not tried.** The host could keep QEMU's migration alive, with its stream paused, until no read is stalled. One completed migration or one boot ends the exposure.

**Test.** `AbortTest.CleanupDoesNotFreezeAReadingGuestOfVersion01` is the expected failure.
