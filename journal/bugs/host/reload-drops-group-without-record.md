# A reload whose record could not be written killed the guest and reported success

**Found by** model-run tests of 0.3.0.

**How it showed.** With `ENOMEM` injected into the writes to the record store, a reload ended the guest and discarded its acknowledged writes.

**Cause.** A failed write erased both copies of the record, which is right only if the previous one has become unsafe. The reload ignored the failure.

**Fix.** The periodic write and that of a reload keep the previous record after a failure; only a failed write at a transition erases it. A reload is
refused unless every record has been written, before it cancels a handoff and again before the exit. The command reads the cause from two fields that
are appended to the launcher's shared memory, so it also works under a launcher of 0.3.0.

**Cost.** None.

**Tests.** `test_a_failing_record_store_refuses_a_reload_and_keeps_the_last_record` in `tests/integration/faults/test_failed_restarts.py`, and
`FailedRefreshLeavesThePreviousRecord` in `tests/unit/launcher/record_store_test.cc`.
