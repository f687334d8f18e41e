# The pause estimate could overflow while storage stalled

**Found by** model-run tests of 0.3.0 with UndefinedBehaviorSanitizer, once, and again by the first run of the libvirt tests on that build.

**How it showed.** `9223372036854775807 + 1043288` in `DiskWriter::get_writeback_status`. A release build would get a negative estimate, which admits any pause.

**Cause.** `LogLeader::estimate_flush_latency` read each replica's latency several times, and that of a stalled replica grows with the clock. A candidate then did not count
itself, no candidate had a quorum, and the result stayed at the maximum. A simulated clock stands still within a call, which hid it.

**Fix.** Each latency is read once.

**Cost.** None.

**Tests.** `test_a_migration_aborts_after_a_resume_of_its_destination_or_a_snapshot` in the stage `asan-integration`. It does not show the bug in every run.
