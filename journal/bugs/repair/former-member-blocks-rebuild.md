# A quarantined former member blocked the rebuild that needed its server

**Found by** the random simulation (seed 7300069), model-run.

**How it showed.** A replaced server returned from a snapshot after its successor had been lost, and was the only spare. The logs stayed degraded for good.

**Cause.** Its quarantined replica could not become a learner, and was kept until the successor had [copied from it](last-intact-copy-deleted.md), which a lost server never does.

**Fix.** If the server is the destination of that member's rebuild, the remaining members copy what they have lost instead, and the replica is removed.

**Cost.** None.

**Test.** `OnlySpareServerTest` in `lost_member_test.cc`.
