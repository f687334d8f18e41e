# With one server down, a reboot of another blocked VM restarts and attaches

**Found by** an independent test of the storage side, model-run.

**Symptom.** A host crashed 10 s after the reboot. Its VM did not restart, and a detached disk could not be attached.

**Cause.** Only an append confirms a rebooted replica while a member is absent, and an owner sent none to an idle data log.

**Fix.** An owner pings the shards of its data logs that have been silent for 2 s, and sends an empty append to each replica whose server has
restarted. It does so under [the rule for vouching](rollback-forgets-takeover.md).

A log without an owner is reinstated on two servers if one of them ends at the log's final position, and the leading controller has verified that position:
it has recorded it at the detach, or its scan has found it on two confirmed replicas. Every later attach passes through that controller, so no restore of etcd
can have hidden one.

**Still open.** If the leader changes between the detach and the reboot, and has not scanned two confirmed replicas, the log waits for the absent member or for
`storage recover`. A power loss of the whole site that one server does not survive is such a case. After it, no process remembers anything, and etcd and the two
servers have the same files in these executions:

| Execution | An attach must |
|---|---|
| The disk has stayed detached. | Proceed on the two servers. |
| It was attached and written on the absent server and one of the two. That one was then rolled back, and etcd was restored. | Wait for the absent server, which has the only copy. |

`RebootedMemberTest.FinalPositionOfARestoredBackupConfirmsNothing` builds the second. A host that has kept running could exclude only an attach on itself.
A disk whose owner crashed before it could vouch waits as well, because nobody knows where its logs end.
On real processes, both the server's return and `storage recover` ended the wait with the flushed data.

**Cost.** One ping every 2 to 3 s for each idle storage shard that a host uses without a lease there.

**Test.** `RebootedReplicaTest.IdleOwnerConfirmsEveryLogForItsSuccessor` and `StorageRebootTest.VmOfACrashedHostRestartsOnTwoServers`.
`RebootedMemberTest` covers detached disks; its `DetachedDiskCanBeAttachedAfterARebootDuringAFailover` is the expected failure.
