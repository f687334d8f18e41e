# An internal snapshot with memory succeeds on a qcow2 handoff disk, and its revert kills the guest

**Found by** model-run tests of 0.3.0.

**How it showed.** `virsh snapshot-create-as` without options succeeded, although the guide says that such a snapshot is cancelled. `virsh snapshot-revert` then
failed, and the guest rebooted.

**Cause.** `QemuVm::handle_event` can cancel only a migration, and QEMU's `savevm` is synchronous. For the revert, libvirt starts another QEMU, which
`DomainVm::watch_exit` has locked out of the exports.

**Fix.** None yet.

**Tests.** `test_an_internal_snapshot_is_refused_or_its_revert_keeps_the_guest` in `tests/integration/libvirt/test_domain_memory_saves.py` is an expected
failure.
