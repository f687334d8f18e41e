# Writes on thousands of NBD connections of one disk block the event loop of the host's other disks

**Found by** model-run tests of 0.3.0.

**How it showed.** While 4,000 connections to one export each wrote 4 KiB, other disks stalled and lost their leases. The same writes on 16 connections were harmless.

**Cause.** For each write or flush, `is_behind_closed_session` calls `poll` on every other connection of the export, so N concurrent writes cost N² system calls.

**Fix.** None yet.

**Tests.** `test_the_cost_of_a_write_does_not_depend_on_the_number_of_connections` in `tests/integration/storage/test_disk_isolation.py` is an expected failure. It
compares the daemon's CPU time for the same writes with 16 and with 4,000 connections.
