# With one server down, a reboot of another blocked VM restarts and attaches

**Found by** an independent test of the storage side, model-run (`storage_reboot_blocks_takeover.py`).

**Symptom.** A host crashed 10 s after the reboot. Its VM did not restart, and a detached disk could not be attached.

**Cause.** Only an append confirms a rebooted replica while a member is absent, and an owner sent none to an idle data log.

**Fix.** An owner pings the shards of its data logs that have been silent for 2 s, and sends an empty append to each replica whose server has
restarted. It does so under [the rule for vouching](rollback-forgets-takeover.md).

**Still open.** A log without an owner waits for the absent member or for `storage recover`, so the script still fails at its detached disk. The
two servers look exactly like one that was rolled back beside one that missed the last owner's writes. A record of the clean stop cannot
tell them apart: a restore of etcd revives a consumed record, and a cold backup of the directory contains it.

**Cost.** One ping every 2 to 3 s for each idle storage shard that a host uses without a lease there.

**Test.** `RebootedReplicaTest.IdleOwnerConfirmsEveryLogForItsSuccessor` and `StorageRebootTest.VmOfACrashedHostRestartsOnTwoServers`.
`RebootedReplicaTest.DetachedDiskCanBeAttachedOnTwoServersAfterAReboot` is the expected failure.
