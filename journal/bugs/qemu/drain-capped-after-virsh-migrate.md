# A domain that has arrived by `virsh migrate` is later drained at no more than 128 MiB/s

**Found by** model-run tests of 0.3.0.

**How it showed.** During a `vm migrate` without `--bandwidth` that followed a `virsh migrate`, QEMU had its default `max-bandwidth`.

**Cause.** `QemuVm::open_session` raises that parameter once, after the destination's libvirt has saved it. libvirt restores it at the end of its job, and
`MemoryTransfer::start_migration` does not set it again.

**Fix.** None yet.

**Tests.** `test_handoff_migrates_a_domain_without_a_limit_after_virsh_has_moved_it` in `tests/integration/libvirt/test_virsh_migrate_libvirtd.py` is an
expected failure.
