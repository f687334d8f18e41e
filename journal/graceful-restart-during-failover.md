# A graceful restart during a controller failover rebooted the guests

**Found by** an independent test, model-run (`graceful_restart_during_failover.py`).

**How it showed.** With no leader, or with a slow etcd, the daemon exited at once. Its guests were stopped after 2.6 s, and rebooted
elsewhere.

**Cause.** The restart was announced once, and the answer was ignored.

**Fix.** The host repeats the announcement, with a timeout that grows to 4 s, until every surviving guest has the long run lease. It serves
the disks meanwhile.

**Cost.** Without any controller, a host with QEMU guests takes 15 s longer to stop. It then exits with a warning, and its guests pause from
3 s later until it returns.

**Test.** `WaitsForTheRunLeaseOfTheNextLeader` and `WaitsForTheRunLeaseOfASlowLeader` in `tests/simulation/fleet/graceful_stop_test.cc`.
