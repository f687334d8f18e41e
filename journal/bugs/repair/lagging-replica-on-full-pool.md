# A replica that lagged when the pool filled never caught up

**Found by** CI, in which `test_shards_share_the_capacity_and_a_disk_can_be_deleted_when_it_is_full` timed out once.

**How it showed.** Two servers were full. The third was neither full nor current, and the controller logged `the replica on storage-1 did
not catch up`. With that server frozen during the last 40 to 145 MiB of writes, `3101ec1` showed the same in 4 of 4 runs: it stopped at 244
MiB, and its peers had 245 to 248.

**Cause.** Records are accepted down to one reserve of free space, but a copied page only if two reserves remain after it. The lagging
replica stopped just above the level at which it would have reported that it is full. The test met this whenever the load of the machine
made one replica fall behind.

**Fix.** The catch-up of a member, and the repair of a corrupt range, use the same level as records. A learner still stops before its server
is full.

The test also expected all three servers to report that they are full. The host stops at the first full one, so the others can stay just
below that level. It now requires that every server has all flushed data, which it did not check before, and that at least one is full.

**Cost.** A catch-up can make its server full, as the writes themselves would have.

**Test.** `test_a_replica_that_missed_the_last_writes_to_a_full_pool_catches_up`
