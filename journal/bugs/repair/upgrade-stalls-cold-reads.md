# An upgrade stopped cold reads until the last server had caught up

**Found by** an independent test of the storage fixes, model-run.

**Symptom.** After a restart of 10 s of the last server, a read waited 27 to 32 s, mostly with every server up.

**Cause.** A read of unverified data of version 0.1 needs all members ([why](unverified-replicas-return-old-data.md)). A lagging member refused the comparison,
and its catch-up stayed in the repair class, which has no time limit under load.

**Fix.** A member that lags, is partly copied or is quarantined answers a read's comparison at its own position. It completes the set of members, and confirms nothing
else. Versions beyond its position are ignored, because they are copies. If only it has a version, the reading replica copies that from it.

Serving a sector on which two replicas agree would also end the wait while the server is down. That was rejected: two incomplete copies agree on an
overwritten version, and the read would return old data.

**Cost.** Such reads still wait while a member is down. `docs/deployment.md` says so.

**Test.** `LegacyDataTest.ReadsDoNotWaitFor...`, `.LaggingMember...` and `.CompleteReplicaAnswersBesideAnIncompleteAndALaggingOne`.
