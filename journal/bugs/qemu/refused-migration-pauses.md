# Before QEMU 9.1, a refused or cancelled migration can pause the guest

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** A migration is refused during its RAM copy, while the guest's requests wait for storage. QEMU then stops the guest.

**Cause.** QEMU freezes the guest at the end of any RAM copy until its disk requests have completed. After 20 ms, the host makes it stop the guest and repeat them.

**Fix.** None yet.

**Tests.** `test_a_refusal_during_a_storage_outage_does_not_stop_the_guest` in `tests/integration/faults/test_qemu_migration_faults.py` is an expected failure.
