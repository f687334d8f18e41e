# After an etcd restore, `disk delete` could delete a disk in use

**Found by** a model's review of the documented limits. It has no script; the simulation reproduced it.

**How it showed.** The backup lacked the disk's owner, and that host and two of the disk's servers were unreachable. The command succeeded, and
the owner lost its disk when the servers returned.

**Cause.** So that a disk with lost logs could be deleted, the check for an unrecorded owner passed whenever too few servers answered.

**Fix.** It passes only if the disk's first log cannot regain a quorum: its silent servers must count as lost.

**Cost.** While two of that log's servers are down, `disk delete` and `vm create` fail until one returns, they are declared lost, or
`storage_down_timeout` has passed.

**Test.** `DeletionOutageTest` in `tests/simulation/controller/command_outage_test.cc`.
