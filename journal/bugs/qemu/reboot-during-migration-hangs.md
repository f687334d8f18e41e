# A guest hung in its firmware after a move to another QEMU version

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** A `--kernel` guest that rebooted while it moved from QEMU 7.2 to 10 never started its kernel.

**Cause.** QEMU 10 has one more fw_cfg file, which shifts the selectors that the firmware has read on the source.

**Fix.** If the versions differ, the destination reads the first vCPU's registers before the commit, and aborts while paging is off
and the vCPU is outside the ranges where QEMU loads a kernel. A delay after each reset would have been a guess, and recording the
file as hardware would have made these guests undrainable in an upgrade.

**Cost.** Such an attempt pauses the guest and must be repeated, which a drain does by itself.

**Tests.** `test_the_firmware_of_a_direct_kernel_boot_does_not_move_to_another_qemu_version`, `FirmwareCheckTest`
