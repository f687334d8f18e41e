# A restore forgets the cordon of a host that is down

**Found by** a model's reading of the code. It has no script; the simulation reproduced it.

**How it showed.** A host was cordoned after the backup, while it was down. After the restore it returned uncordoned.

**Cause.** A cordon survives a restore in the host's data directory, and this host had not received it. Only etcd had it.

**Fix.** None, and none has been tried. It needs a copy of every cordon on other nodes, because a controller cannot tell a restore from a failover.
Cordon the host again after the restore.

**Test.** `CordonTest.ARestoreKeepsTheCordonOfAHostThatIsDown`, an expected failure.
