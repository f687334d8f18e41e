# A guest that ran on its migration's destination was reported as down

**Found by** an independent test of the [fix for hidden outages](drain-hides-stalled-vm.md), model-run.

**How it showed.** At the commit, the source lost storage and the destination's replies. The destination resumed the guest, the migration stayed pending, and `handoff_controller_vm_down` was 1.

**Cause.** The metric used only the reports of the recorded owner, which is the stalled source until the migration ends.

**Fix.** It uses the destination's reports while that host is not down, owns the disks and has the guest.

**Cost.** None.

**Test.** `VmStateTest.AlertFollowsTheDestinationWhileTheSourceLacksTheOutcome`
