# Under `virsh migrate`, an abort restarts a guest that suspended itself just before its final pass

**Status.** Open for an abort with another cause. The suspension itself causes none any more.

**Found by** a review of the QEMU driver, and confirmed by an independent test, both model-run.

**How it showed.** The migration ended with "the guest suspended itself during the memory copy; the abort failed: QEMU exited".

**Cause.** QEMU 10 [cannot resume a suspended guest after a completed final pass](abort-reboots-suspended-guest.md). In its own migrations,
`handoff-host` withholds `migrate-continue`. libvirt sends that command without asking, so the pass can complete before the `SUSPEND` event is handled.
The event then aborted the handoff, although the destination had the only state that could run.

**Partial fix.** The event shuts the channels down at once, with `yank`. If QEMU had stopped the guest by then, its result decides: a failed pass
aborts, and a completed one goes on to the commit. The guest arrives suspended. QEMU 7.2 never starts such a guest, so there the event always aborts.

**What remains.** If that handoff aborts for another reason, QEMU exits, and the VM restarts as after a crash. Flushed writes survive.
QEMU's stop flushes every writable disk through `handoff-host`, which makes the race unlikely. The first test, with a frozen daemon and a writable disk,
never reached the final pass, so the tests use a read-only disk.

**Rejected without a trial.** `system_wakeup` at the event fails once the guest has stopped, which is the case that matters.

**Tests.** `test_a_suspended_guest_whose_final_pass_has_ended_moves`, and the expected failure `test_abort_after_final_pass_restarts_suspended_guest`
