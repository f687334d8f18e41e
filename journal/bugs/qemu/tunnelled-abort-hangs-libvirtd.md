# Aborting `virsh migrate --tunnelled` through handoff hangs or crashes the destination's libvirtd 11

**Found by** an independent, model-run test of 0.3.0.

**How it showed.** After `migration cancel` or a partition of 4 s during the RAM copy, the destination's libvirtd no longer answered. `virsh domjobabort`, a
migration without a tunnel, and libvirt 9 passed.

**Cause.** The destination's daemon kills the incoming QEMU while libvirt's stream is open. libvirtd logs `cannot write to stream: Broken pipe`, and its main
thread spins in `virNetMessageQueuePush`. In some runs it aborts with `double free or corruption` instead.

**Fix.** None yet.

**Tests.** `test_libvirtd_11_answers_after_the_cancellation_of_a_tunnelled_migration` in `tests/integration/libvirt/test_virsh_migrate_libvirtd.py` is an
expected failure.
