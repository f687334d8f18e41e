# A migration hid the outage of its VM

**Found by** an independent test of the operator's commands, model-run. The same test suspected the second case, which a simulation confirmed.

**How it showed.** `handoff_controller_vm_down` lacked a stalled VM while a drain tried to move it. It also lacked a VM whose source had crashed during a migration with a long `--pause-deadline`.

**Cause.** The metric was derived from the VM's state, and `migrating` counted as healthy.

**Fix.** The metric uses the state that the VM would have without its migration. The end of the source's copy is no outage.

**Limit.** After a crash of the source, the restart still waits until the destination gives up the handoff, which takes longer than the pause deadline.

**Tests.** `VmStateTest.StalledVmStaysDownDuringADrain`, `VmIsDownWhileAMigrationWaitsForACrashedSource` and `VmIsDownWhileAMigrationWaitsForARebootedSource`
