# A graceful restart beside a read-only catalog stopped or lost the guests

**Found by** model-run tests of 0.3.0.

**How it showed.** Two of the catalog's servers were down. The guest was stopped for 25 s of a 30 s restart, and after a failover it was rebooted
elsewhere.

**Cause.** The daemon exited after 15 s without the restart lease.

**Fix.** It serves on and repeats its steps until it has the lease, as it does with dirty data. A guest whose run lease has ended needs none.

**Cost.** A host with QEMU guests does not stop while no leader has a writable catalog. A second signal forces the exit and kills them; systemd does
so after 30 min.

Two older reproductions, `failed_stop_reboots_guest` and `restart_hides_lossy_recovery`, restart a host gracefully during an outage of the catalog. Their setup now waits, and they have no replacement yet.

**Tests.** `ServesTheGuestForAsLongAsTheCatalogIsReadOnly` in `tests/simulation/fleet/graceful_stop_test.cc`.
`GracefulStopThatTheControllerDidNotHearOfKeepsTheStorageLease` expected the exit. It now expects the wait, then cuts the host off from storage too,
and keeps its check of the two copies.
