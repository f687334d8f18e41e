# A paused domain runs for a moment during its migration

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** After `virsh suspend` and `virsh migrate`, the trace of the destination's QEMU has a start and a stop of the guest.

**Cause.** The destination runs the guest from the commit until libvirt has ended its job, because a `libvirtd` that restarts in between kills a paused one.

**Fix.** None yet.

**Tests.** `test_a_paused_domain_does_not_run_during_its_migration` in `tests/integration/libvirt/test_migration_run_states.py` is an expected failure. It omits a
concurrent `virsh resume` or `virsh suspend`.
