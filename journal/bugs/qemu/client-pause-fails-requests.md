# A pause by a client of libvirt could fail the requests of its domain

**Found by** one failure in a full run of the tests of 0.3.0.

**How it showed.** `test_a_snapshot_into_an_existing_file_follows_the_commit_of_the_pin` once got "job 'snapshot' unexpectedly failed", and a loop of 150 such snapshots got it 38 times.
The first guess was a race with `migrate_cancel`, but QEMU's trace showed that `handoff-host` had answered the final flush with `ENOSPC`.
`virsh suspend` in a storage stall likewise gave an I/O error to a guest with `error_policy='report'`.

**Cause.** Any stop may be due to a disk error. If QEMU did not tell its run state within 100 ms, the host assumed so, and interrupted the requests that blocked QEMU.

**Fix.** For an adopted domain, it does that only within 10 s of an interruption, a `BLOCK_IO_ERROR` event or the run state `io-error`. The loop then failed 0 of 150 times.

The first version ignored that event, so a first disk error in a storage stall left the guest paused until the stall ended, and `DomainStopTest.FailedRequestAfterAPauseDoesNotWaitForStalledStorage` failed.
That test's fake QEMU had sent no event before its stop, which made it look exactly like a client's pause. It now sends the one that QEMU sends; its bound is unchanged.

**Cost.** A client's pause within 10 s of a disk error can still have its requests interrupted.

**Tests.** `test_a_pause_in_a_storage_stall_fails_no_request`
