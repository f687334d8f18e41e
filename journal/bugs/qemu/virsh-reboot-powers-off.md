# `virsh reboot` powers off a VM with `--driver libvirt`

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** The guest shuts down at the power button, and the VM is then `stopped`. An adopted domain reboots.

**Cause.** libvirt emulates the reboot with a shutdown and a reset. The host takes that shutdown for a power-off.

**Fix.** None yet.

**Tests.** `test_virsh_reboots_a_vm_of_the_libvirt_driver` in `tests/integration/libvirt/test_domain_operations.py` is an expected failure.
