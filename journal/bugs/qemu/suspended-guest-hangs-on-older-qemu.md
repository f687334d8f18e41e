# A suspended guest never ran again under an older QEMU

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** After a move from QEMU 10 to 7.2 and a wakeup, the guest was `running` and did nothing.

**Cause.** QEMU 7.2 loads the run state `suspended`, and answers `cont` with success without starting the clocks or the devices.

**Fix.** The source [never sends a suspended guest](abort-reboots-suspended-guest.md). Before the commit, the destination also
checks that its run state is one from which `cont` starts the guest.

**Cost.** One more command in the pause. A guest in `internal_error` is refused, so a drain leaves it behind.

**Tests.** `test_a_migration_wakes_a_suspended_guest`
