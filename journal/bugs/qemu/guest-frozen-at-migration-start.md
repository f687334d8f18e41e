# An emulated guest froze at the start of its migration

**Found by** an independent test of guests, model-run.

**How it showed.** Under QEMU 7.2, a guest with 4 vCPUs and 4 GiB did not run for 6 s, whatever the pause deadline.

**Cause.** The [padding](../../decisions/qemu-freezes.md) of its RAM makes QEMU scan every TLB for each dirty page.

**Fix.** The [single pass](emulated-migration-loses-ram-writes.md) needs no padding, so no new guest has it. The script's guest
now pauses for 35 ms. A guest that is already padded is refused if 1 s per GiB and vCPU exceeds its pause deadline.

**Cost.** With the default deadline, a padded guest of more than 256 MiB needs `--pause-deadline`, or a stop and a start.

**Tests.** `MachineSelectionTest.AFreezeBeyondThePauseDeadlineIsRefused`, `test_a_guest_that_rewrites_its_memory_migrates_intact`
