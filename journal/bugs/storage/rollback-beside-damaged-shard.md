# A rollback beside a damaged shard was read as older data

**Found by** the search for other cases of [the corrupt last batch](corrupt-last-batch-read-as-old-data.md), model-run, in the simulation.

**How it showed.** A write was flushed to two servers, and all three and the host lost power. One of the two came back from a snapshot that no
witness contradicted, and the other with a corrupt index. A takeover succeeded without the write, and nothing reported the loss.

**Cause.** A quarantined replica or a corrupt shard abstained, and so completed a quorum of two unconfirmed replicas, although it may have had the
only other copy of a write.

**Fix.** An abstention no longer completes a quorum, on hosts or in the controller. Two kinds of evidence keep the recovery automatic. A running owner vouches for
the rebooted replicas, as before. The controller now stores the final position of each log after a detach or a stop, and reinstates a log without an owner
if a replica still ends there. Images have their sealed positions, and a disk that was never attached is empty.

**Rejected.** Witnesses alone: they bound a server's counter from below, so they can prove a rollback but not its absence. A promised epoch as the evidence: a fence can
reach a replica after its rollback.

**Cost.** One server's quarantine no longer always ends without an operator. If another member reboots at the same time and the log's owner is gone too, as in a power
loss of the whole site, the log waits for `storage recover --accept-data-loss`, which reports the loss as `possible`. The same holds for a handoff that is
undecided at that moment, and for disks last detached by an older release. A detach or stop takes one more round of probes, at most 0.5 s, and stores one record for each log.
Hosts of older releases keep the old rule.

**Tests.** `DamagedMemberTest` in `lost_member_test.cc`, and the guard `no_abstention` of `specs/rollback.pml`. `IntactLastBatchNeedsNoOperator` required the
unsafe takeover, in a state that no server can tell from this bug. `RecoveryKeepsAnIntactLastBatch` replaces it.

**Since replaced or removed:** `IntactLastBatchNeedsNoOperator`. See [the index](../../README.md#tests-that-no-longer-exist).
