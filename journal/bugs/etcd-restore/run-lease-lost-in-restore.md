# Two copies ran after a restore that lost a longer node timeout

**Found by** `RandomRunLeaseTest`, in 10 of its first 300 seeds. A host with a run lease of 30 s reported once to a restored controller with a
timeout of 5 s, and was then cut off. Its replacement booted while the lease lasted. It was not run with real processes.

**Cause.** The [stored duration](../controller/run-lease-outlives-node-timeout.md) was newer than the backup, and the first report ended the assumption that
[covers a restore](restore-two-running-copies.md).

**Fix.** Each report has the time left of the host's longest lease, and the controller waits for that too.

**Failed attempt.** The first version read the clock twice. With a real clock, an ended lease had a negative remainder, which the controller
took for a day, so it restarted no VM. The simulated clock hid that; the host crashes of `test_qemu_migration_faults.py` show it.

**Second case.** A host that never reported after the restore still had the longer lease. Each leader now tells the storage servers its longest
duration, and they report it back. For twice that duration after it is lowered, a new leader still applies it to a silent host.

**Limit.** A server forgets the duration when it restarts, so the second case remains if all of them restart during the restore.

**Test.** In `run_lease_test.cc`: `HostReportsALeaseWhoseDurationARestoreHasLost` and
`ServersReportTheDurationOfASilentHostsLeaseThatARestoreHasLost`.
