# A graceful restart during a controller failover rebooted the guests

**Found by** an independent test, model-run.

**How it showed.** With no leader, or with a slow etcd, the daemon exited at once. Its guests were stopped after 2.6 s, and rebooted
elsewhere.

**Cause.** The restart was announced once, and the answer was ignored.

**Fix.** The host repeats the announcement, with a timeout that grows to 4 s, until every surviving guest has the long run lease. It serves
the disks meanwhile.

**Cost.** Without any controller, a host with QEMU guests takes 15 s longer to stop. It then exits with a warning, and its guests pause from
3 s later until it returns.

**Test.** `WaitsForTheRunLeaseOfTheNextLeader` and `WaitsForTheRunLeaseOfASlowLeader` in `tests/simulation/fleet/graceful_stop_test.cc`.

## The same symptom with the catalog

A leader now answers reports before its catalog is writable, and then shortens the lease to 5 s. The host took any answer to its announcement for the lease of a
restart, and exited. The script failed in one of two runs, when the announcement fell between the election and the replay. With the leader cut off from storage for 6 s, the
guest was stopped after 4.6 s, until the daemon returned. The simulation's failover missed it, because its replay takes too little time.

| Option | Result |
|---|---|
| The leader grants a restarting host no lease instead of a short one. | Not built. A storage outage would stop the guests during the announcement, even if the daemon returns at once. |
| A field in the answer says that the lease is shortened. | Not built. It differs from the next option only for one value of the timeout. |
| The host does not count a lease of exactly 5 s as that of a restart. | Chosen. With `host_restart_timeout` of exactly 5 s, a stop takes 15 s longer and logs the warning. |

**Cost.** While the catalog stays read-only, a host with QEMU guests takes 15 s longer to stop, as without a controller. A host of 0.2.0 still takes the short lease,
so an upgrade restarts hosts only while the catalog is writable.

**Test.** `GracefulStopTest.WaitsForTheRunLeaseOfAWritableCatalog`.
