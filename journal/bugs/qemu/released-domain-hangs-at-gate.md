# A domain that is released after a cancelled migration freezes at its next live dump or memory snapshot

**Found by** model-run tests of 0.3.0.

**How it showed.** An adopted domain had one migration cancelled, and was given back as the guide describes. `virsh dump --live` never ended, and the guest did
not answer again.

**Cause.** `DomainVm::release_domain` leaves the block node `handoff-gate` in QEMU, with a reconnect delay of a year. Its socket ends with the VM, so the next
activation blocks QEMU's main loop.

**Fix.** None yet.

**Tests.** `test_a_domain_that_was_released_after_a_cancelled_migration_survives_a_live_dump` in `tests/integration/libvirt/test_domain_memory_saves.py` is an
expected failure.
