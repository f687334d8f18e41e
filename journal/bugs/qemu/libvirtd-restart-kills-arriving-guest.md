# A restart of the destination's libvirtd before the commit of `virsh migrate` can kill the guest

**Found by** model-run tests of 0.3.0.

**How it showed.** The domain had a checkpoint on a qcow2 disk, or was paused under libvirt 11. libvirtd was killed while its last step waited for the commit.
The migration was `completed`, and the guest rebooted.

**Cause.** `QemuVm::load_state` takes any held request at the gate as proof that libvirt will run the guest, also a mere query. The new libvirtd kills a QEMU
that it finds stopped in an incoming migration.

**Fix.** None yet.

**Tests.** `test_a_guest_with_a_checkpoint_survives_a_restart_of_libvirtd_before_the_commit` in `tests/integration/libvirt/test_virsh_migrate_libvirtd.py` is an
expected failure. It covers the checkpoint.
