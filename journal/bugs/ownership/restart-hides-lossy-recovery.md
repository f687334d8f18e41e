# A graceful host restart hid a lossy recovery from a running guest

**Found by** an independent test of the storage side, model-run.

**How it showed.** Two servers were lost, `handoff-host` was restarted, and `storage recover --accept-data-loss` continued the log from a
lagging replica. The guest kept running, and read version 8 of a block of which it had flushed version 40.

**Cause.** Only the old process knew what it had committed, and the new one recovered each data log from whatever tail it found. The abort
of a release did the same. Neither noticed a takeover whose record a recovery of the ownership log had erased.

**Fix.** No epoch starts on a data log whose recovered tail lacks the holder's last committed record. `clean-stop` stores that position
for each log, with the highest epoch that is the host's own, and an interrupted reacquisition stores both unchanged. A record of a higher
epoch ends the ownership before anything is fenced.

**Cost.** One optional field in `clean-stop`; a record of an earlier version has no position to check. A reacquisition probes the data logs
first, and takes no storage lease until each has a quorum.

**Tests.** `HostRestartTest` in `tests/simulation/controller/host_restart_test.cc`, and `tests/simulation/replication/lost_history_test.cc`.
