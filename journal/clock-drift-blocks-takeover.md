# With one server down, clock drift can block a takeover

**Found by** the random simulation runs, and reduced to a directed test by an independent review of their allowances, model-run. It has no script, and was
not run on real processes.

**How it showed.** One server was down, and the clock of another was 9% slow, which leases tolerate. A host crashed during a one-minute outage of the controllers.
Its VM did not restart, although no storage machine had rebooted. With a drift of 1%, it restarts.

**Cause.** The [detection of lost time](../docs/quarantine.md#lost-time) takes a drift above 1% for a revert with memory, so the replicas become unconfirmed. They then wait
[as after a reboot](storage-reboot-blocks-takeover.md).

**Still open.** The first such lag cannot be told from a revert. A wider tolerance from the start would miss more reverts, which lose flushed writes.
The random runs therefore accept drift, like a reboot, as the second cause of a `storage recover`. They require progress while the drift continues.

**Test.** `ClockDriftTest`, whose case with 9% is the expected failure.
