# A source in doubt prevents the restart of a VM whose destination has crashed

Fixed since: the controller [reads the ownership log for the source](../../decisions/command-outcomes.md#a-source-in-doubt).

**Found by** a model, as a variant of [another bug](running-destination-reported-down.md), and reproduced in the simulation. The crash was not run on real processes.

**How it showed.** At the commit, the source lost storage and the destination's replies, but still reached the controller. The destination resumed the guest, and crashed 15 s later.
Five minutes after that, the VM was still `migrating` without a running copy, although the VMs of a crashed host should [restart within 65 s](../../../docs/internals/verification.md). It restarted when the partition ended.

**Cause.** The source cannot learn the outcome, so it reports the migration as pending. `MigrationManager::poll_source` waits for as long as the source answers, and consults neither the destination nor storage.

**Still open.** No fix was attempted. Powering the source off lets the VM restart. The controller could conclude the migration from the destination's report or its `RESUMED` record.

**Test.** `InDoubtSourceTest.VmRestartsDuringThePartition` is the expected failure. `VmRestartsOnceTheSourceIsPoweredOff` shows the workaround.
