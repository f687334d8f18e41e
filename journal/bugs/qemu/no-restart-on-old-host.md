# During the upgrade, a QEMU VM whose new host dies is not restarted on an old host

**Found by** an independent test of the upgrade, model-run.

**Cause.** A new host records the VM's machine type, CPU model and accelerator. Version 0.1 ignores them, and does not report its own.

**Not changed.** The controller cannot tell which hardware an old host would give the guest. That host also has no supervisor, so the guest
would execute without a run lease, and a second copy could run beside it after a partition. The VM waits instead, and its `reason` names the
cause. Upgrading any host with capacity, which leaves that host's guests running, ends the wait. `docs/qemu.md` now says so.

**Test.** `AHostThatReportsNoHardwareGetsNoVmWithRecordedHardware` in `tests/unit/qemu/machine_selection_test.cc`.
