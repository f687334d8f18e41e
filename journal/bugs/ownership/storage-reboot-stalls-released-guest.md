# After an aborted handoff, a guest stalled although two servers were up

**Found by** an independent test of the storage side, model-run.

**Symptom.** With one server down, another rebooted after the release. The abort never ended, and the guest's requests waited.

**Cause.** The abort's fence did not count the rebooted replica, which only an append could confirm, and the source appends only after that fence.

**Fix.** A holder that has led a log counts the votes of a start for which it [vouches](rollback-forgets-takeover.md). Its witnesses cover its own
records, and recovery checks its last committed position. This also applies to a reacquisition after a failed takeover or a graceful restart.
A source in doubt vouches for nothing, because its destination may have written.

**Cost.** The abort needs a controller while the third member is absent.

**Test.** `RebootedReplicaTest.AbortCompletesOnTwoServersAfterAReboot`, `RebootedReplicaTest.SourceInDoubtDoesNotReacquireAfterARollback`
and `StorageRebootTest`.
