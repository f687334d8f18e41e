# A restart of the daemon continued a guest beside its replacement

**Found by** model-run tests of 0.3.0.

**How it showed.** A host without storage was reloaded, and then lost the controller too. Its guest was stopped, and the VM restarted elsewhere. Each
further reload or crash within 54 s let the old guest execute for 2.7 s.

**Cause.** Until its reacquisition, a group's record was a copy of the previous daemon's, with the deadline of the 60 s restart lease. The first
report had ended that lease, but only the deadline in memory was shortened.

**Fix.** Every record has the live deadline. The daemon shortens and records it at the adoption, before its first report. Shortening it when the
record is opened would let a start that fails use up the restart lease.

**Cost.** None.

**Tests.** `CrashDoesNotReviveTheLeaseOfAnEarlierReload` in `tests/simulation/fleet/repeated_restart_test.cc`.
