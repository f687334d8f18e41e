# After one server's rollback, a deposed owner read old data and committed

**Found by** an independent test of the storage side, model-run.

**Symptom.** A server was restored to before a takeover, and came up beside the former owner and a replica that had missed the takeover.
The former owner read the old version, and had a flush acknowledged.

**Cause.** Any append of an owner confirmed a rebooted replica. The owner's witness shows that the replica has kept what that owner wrote, but not
that it has kept its promise to a successor. `specs/rollback.pml` excluded the case by an assumption.

**Fix.** An unconfirmed replica refuses an append unless it names the server's current start. The owner names a start only after it has excluded a
successor by evidence that is newer than that start: a trusted quorum of the ownership log without a higher promise, or a controller whose record
names this host as the owner. The controller's answer does not count during a handoff, whose outcome it may not know.

**A failed attempt.** Without its assumption, the model found a loss in that design. A rollback between the two promises of one fence lets the
owner's probe find neither. A fence of the ownership log now has a second round, whose witness proves that rollback.

**Cost.** After a reboot, guests wait while the third member and all controllers are absent; so does an image import while the third member is.
An attach, a takeover and an abort take one more round trip. An etcd restore can still erase the controller's knowledge of a takeover.

**Test.** `RebootedReplicaTest`, `PowerLossTest`, and the guards `vouched_start` and `repeated_fence` of `specs/rollback.pml`. `PowerLossTest`
replaces a test that required guests to continue in the case that now waits. Rollbacks now overlap other faults in the fault simulation.

A release also carried no witnesses, so a source that crashed after it took the only evidence of its final flush with it. It now carries them
(`RebootedReplicaTest.ReleaseCarriesTheWitnessesOfTheFinalFlush`).
