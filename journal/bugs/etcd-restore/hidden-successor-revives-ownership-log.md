# `storage recover` revives a deleted ownership log whose successor it cannot list

**Found by** a model's reading of [the search for a successor](recovery-revives-deleted-ownership-log.md), and reproduced in the simulation. It was not run on real processes.

**How it showed.** A disk joined a VM as its second disk after the backup, and all servers of its previous ownership log were lost. The servers of the VM's ownership log were down during `storage recover`,
and either declared lost or unknown to etcd. The command created the previous log again. After those servers had returned, the VM had no record, and its disk could be attached.

**Cause.** Only a tombstone or a replica of the successor shows that a recorded log was deleted. Servers that are down, but known and not declared lost, make the command fail instead.
The host of a running VM makes them known.

**Still open.** No fix was attempted. Starting the servers before `storage recover` avoids it.

**Test.** `HiddenOwnershipLogTest`: the two `DiskStaysInIts...` tests are the expected failures, and the third shows the refusal.
