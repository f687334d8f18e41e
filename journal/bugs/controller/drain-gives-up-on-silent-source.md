# A drain gave up on the VMs of a host that was silent for 25 s

**Found by** a model-run fault scenario, which left 17 of 260 VMs behind. It has no script; the simulation reproduced it.

**How it showed.** The drain ended as incomplete while the source was frozen, cut off or restarting. The host then returned with its VMs.

**Cause.** The drain waited 15 s for a silent host, but the grace periods and a graceful restart leave the VMs there for a minute. Also, the
15 s for finding a destination kept running during an outage that included the source.

**Fix.** While a VM that should run is recorded on the host, the drain waits for `host_restart_timeout` plus 30 s. An outage of the source
restarts the wait for a destination.

**Cost.** The drain of a host that keeps its VMs and never answers ends after 90 s instead of 15 s. `--timeout` still applies.

**Test.** `tests/simulation/controller/drain_outage_test.cc`.
