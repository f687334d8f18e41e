# A stored report of a damaged shard let a takeover accept a rollback

**Found by** `fault_simulation --seed 285`, after rollbacks were allowed to overlap other faults. It was shown only in the simulation.

**Symptom.** A shard was damaged and rebuilt. Within 5 s all machines lost power, another member was rolled back, and the rebuilt server stayed down.
A takeover succeeded without it, and a read returned the version before a flushed write.

**Cause.** A member whose shard is damaged abstained when replicas are confirmed. A new controller took that from the server's record in etcd, which is
saved every 5 s and still listed the damage.

**Fix.** The report of a server that is down does not count. An abstention also no longer completes a quorum of unconfirmed replicas.

**Cost.** After a reboot of the other two members, a log waits for a down server even if its shard was last reported as damaged, until it returns or
`storage recover` runs.

**Test.** `StaleDamageTest`.
