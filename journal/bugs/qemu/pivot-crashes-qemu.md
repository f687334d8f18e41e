# QEMU 7.2 crashes at the pivot of a block copy of a busy disk with `ioeventfd='off'`

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** With two writing threads in the guest, QEMU fails an assertion at the pivot.

**Cause.** The assertion is QEMU's. `handoff` keeps the domain's setting, and does not refuse the copy.

**Fix.** None yet.

**Tests.** `test_a_busy_guest_without_ioeventfd_survives_the_pivots_of_block_copies` in `tests/integration/libvirt/test_domain_operations.py` is an expected failure. It
repeats the copy up to 300 times; in ten runs, QEMU crashed at one of the first 12 pivots.
