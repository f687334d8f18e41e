# With one server down, clock drift can block a takeover

**Found by** the random simulation runs, and reduced to a directed test by an independent review of their allowances, model-run. That case has no script, and was
not run on real processes.

**How it showed.** One server was down, and the clock of another was 9% slow, which leases tolerate. A host crashed during a one-minute outage of the controllers.
Its VM did not restart, although no storage machine had rebooted. With a drift of 1%, it restarts.

An independent test, model-run, showed a second case on real processes. It needs no outage: one host whose clock is 5% fast makes
the servers unconfirmed after 27 s, because it never lowers its bound of the pool time. That blocks the takeover of any disk whose owner has crashed by then.

**Cause.** The [detection of lost time](../../decisions/declared-platform.md) takes a drift above 1% for a revert with memory, so the replicas become unconfirmed. They then wait
[as after a reboot](../ownership/storage-reboot-blocks-takeover.md).

**What clocks left open.** Let server A have no contact with any node for 60 s, and let B be down afterwards. A's clock is then 5.4 s behind in both of these executions, and A, C, the
controller and the new owner have the same state:

| Execution | The takeover must |
|---|---|
| A's clock is 9% slow, and nothing was written. | Proceed on A and C. |
| A and B acknowledge a flush, its host crashes, and A is reverted with its memory by 5.4 s. | Wait for B, which has the only copy. |

| Attempt or option | Result |
|---|---|
| Tolerate a drift of 10% from the start | Built. The VM restarts in `ClockDriftTest`, but two tests of `RevertedMachineTest` lose a flushed write. |
| Let servers correct their readings from each other while no controller answers | Not built. It would tell a gradual drift from a revert only while they are in contact. |
| Let a host lower its bound to a server's reply | Not built. A reverted server's reply is lower too, and would erase the evidence against it. Accepting only small steps would let replies with growing delays do the same, and would not help a host that has been idle. |

The random runs therefore accept drift, like a reboot, as the second cause of a `storage recover`. They require progress while the drift continues.

**End.** A [declared platform](../../decisions/declared-platform.md) has replaced the pool time.

**Test.** `ClockDriftTest` and `ClockFaultTest`.
