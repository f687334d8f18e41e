# After a revert of a virtual server, a flushed write kept one copy in a healthy pool

**Found by** a random run of the simulation, and a model-run review of the change that had made those runs avoid the case. It was not shown on real processes, which would need a virtual machine's snapshot.

**How it showed.** A write was flushed to two servers, its host crashed, and one of the two was reverted with its memory. With all three servers up, the pool was healthy
for as long as the disk had no owner. The later loss of the other server, declared with `--accept-data-loss`, dropped the write.

**Cause.** The scan expects a replica to have each record that two members have. A reverted server stays confirmed, so no reinstatement copied the record either.

**Fix.** The scan also requests a repair if a virtual server lacks a record of any other member. The repair copies up to the most advanced replica.

**Cost.** On virtual servers, a crashed host's last, unacknowledged write is copied too. The pool counts as healthy until that repair has probed the replicas, so the random runs
still compare the replicas themselves before they damage a second server.

**Tests.** `VirtualPoolTest.FlushedWriteThatARevertLeftOnOneServerSurvivesItsLossOnceThePoolIsHealthy`
