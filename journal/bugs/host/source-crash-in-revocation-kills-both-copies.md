# A daemon's crash during a revocation killed both copies of the guest

**Found by** model-run tests of 0.3.0.

**How it showed.** Storage stalled at the commit, the source revoked it, and its daemon crashed before the answer. The destination had destroyed its
copy, and storage had its `RESUMED` record, so the next daemon killed the other. A restart of the destination had the same effect.

**Cause.** The source's token and the destination's list of revoked tokens were only in memory.

**Fix.** The source records the token before it sends a revocation, and its next daemon repeats that before it consults storage. Recording the token
before every commit would also make a source that never revoked wait 10 s for a dead destination.

The destination stores the token before it erases the group's record, and keeps it through a graceful restart. The group's record has the token too,
so a crash between the two writes resumes no revoked guest.

**Cost.** Three fields of the records. One write to the record store on each host, only in a pause that has passed its deadline.

**Tests.** `RestartInRevocationTest` in `tests/simulation/fleet/repeated_restart_test.cc`, and `GroupWhoseCommitWasRevokedIsNotReopened` in
`tests/unit/launcher/record_store_test.cc`.
