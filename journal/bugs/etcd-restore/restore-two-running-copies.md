# Two copies ran after a restore

**Found by** an independent test of the control plane, model-run. A daemon had stopped gracefully
after the backup. Its guest executed for 43 s beside the replacement.

**Cause.** Only `Host.is_restarting` in etcd recorded the long run lease.

**Fix.** For a host that has not reported in this term, or that has no record, the gate assumes that lease from the start of the term.
`specs/lease_guest.pml` has the guard `inherited_lease`.

**Cost.** If a host and the leader fail together, its VMs restart after about 60 s instead of 10 s, and `vm start` and `vm stop` fail
meanwhile.

**Test.** In `run_lease_test.cc`: `RestoreDoesNotEndTheRestartLease` and `RestoreWaitsForAHostThatTheBackupLacks`.
