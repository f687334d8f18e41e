# A failed `vm shutdown` powered the guest off later

**Found by** an independent test, model-run.

**How it showed.** The command failed while QEMU was frozen, and took effect when QEMU continued 20 s later.

**Cause.** The host queued the commands for QEMU without checking the deadline again.

**Fix.** It first waits for the answer to a query, and then checks the deadline. Once it has sent the commands, which cannot be withdrawn, a
timeout is no failure. During a migration, the host waited 10 s for those commands, which exceeded its own timeout and the controller's, so
the failure remained there. It now waits 1 s in every case, and each caller waits longer than its callee. A press
that times out cancels the memory copy, because QEMU could otherwise execute it after the guest has stopped for the handoff.

**Cost.** One more round trip to QEMU. A `vm shutdown` during a freeze of over 1 s aborts the migration.

**Test.** `test_a_shutdown_that_failed_does_not_press_the_power_button_later` in `tests/fault/test_host_process.py`, and
`tests/fault/test_delayed_power_button.py`.
