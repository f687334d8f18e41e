# An abort rebooted a suspended guest

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** Under QEMU 10, cancelling the migration of a guest in S3 after the final pass crashed QEMU.

**Cause.** `cont` restores the run state `suspended`, and QEMU has no such transition from `postmigrate`.

**Fix.** The copy starts only after QEMU has confirmed `running`, with no later `STOP` or `SUSPEND` event. A suspended guest is
woken first. A `SUSPEND` during the copy aborts it before the final pass, which is safe.

**Cost.** A migration wakes the guest, even if it aborts. A guest that always suspends itself again before the copy ends cannot
migrate.

**Tests.** `test_a_migration_wakes_a_suspended_guest`,
`test_a_guest_that_suspends_itself_during_the_memory_copy_stays_on_the_source`
