# A cancellation at the instant of the stop left the guest paused

**Found by** one failure of `test_a_second_pass_of_qemu_7_aborts_the_migration` on a loaded machine.

**How it showed.** The migration aborted with "QEMU has not resumed the guest within 10s", and the guest did not run in the next 120 s.

**Cause.** After the stop, QEMU 7.2 releases its global lock, enters `pre-switchover`, and waits for `migrate-continue`. A `migrate_cancel`
between the first two steps wakes nothing, so the migration stays `cancelling`. That run's state was not recorded, but a QEMU 7.2 on one CPU
that was cancelled at its `STOP` event hung in this way in 23 of 42 attempts.

**Fix.** The host also sends `migrate-continue` in the state `cancelling`. The same experiment then hung in none of 610 attempts, and later migrations
still waited in `pre-switchover`.

**Test.** `AbortTest.GuestResumesIfTheCancellationCoincidesWithTheStop`
