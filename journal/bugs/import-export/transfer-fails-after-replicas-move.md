# An export or import fails after all replicas of a log move

**Found by** an independent test of image transfers, model-run.

**Symptom.** If all three replicas of a log moved, or changed their addresses, between two accesses of an export or import, it failed with a storage timeout on a healthy pool.

**Cause.** Both built their layout once. Only hosts received later layouts, and the controller's own volumes learned a membership only from a server that they could still reach.

**Fix.** Each running export and import applies the controller's current layout every second, once that is stored in etcd. An export does so for the overlay and the base image.

**Cost.** One layout for each volume of a transfer and second, without network traffic.

**Tests.** `TransferLayoutTest` suspends an import, an image export and a disk export, each across a decommission and across new addresses.
