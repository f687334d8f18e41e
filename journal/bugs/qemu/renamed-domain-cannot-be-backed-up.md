# After `virsh migrate --dname`, every backup and snapshot of the domain failed

**Found by** model-run tests of 0.3.0.

**How it showed.** libvirt reported that `handoff-host` had not pinned the domain.

**Cause.** The hook sent the domain's name as that of the VM.

**Fix.** It reads the VM's name from the marker, like the hook's other operations.

**Cost.** None.

**Tests.** `test_a_renamed_domain_is_pinned`
