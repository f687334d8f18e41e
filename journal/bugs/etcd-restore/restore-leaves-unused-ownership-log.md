# A restore left an ownership log that could be neither adopted nor deleted

**Found by** the random fleet simulation, model-run, once it restored etcd. There is no script.

**How it showed.** `storage verify` was refused for good with "storage may have data that the controller has no record of". So are
`storage check-reboot`, `storage decommission` and `image delete` in that state.

**Cause.** etcd was restored while slow servers created the ownership log of a new VM. No host had acquired it, so the disks showed no
owner, and the repeated `vm create` gave them a second log. The replica scan then tried to rebuild a VM from the first one.

**Fix.** The scan deletes an unknown ownership log if a quorum shows that it was never acquired, and one of its disks has another
ownership log with a quorum. Deleting every unused log was rejected: a delayed command may be about to acquire it. There is no cost.

**Test.** `UnusedOwnershipLogTest`.
