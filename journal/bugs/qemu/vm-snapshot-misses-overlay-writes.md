# A VM snapshot lacked the writes that a new libvirt overlay had taken

**Found by** model-run tests of 0.3.0.

**How it showed.** `snapshot create --vm` directly after `virsh snapshot-create-as --disk-only` succeeded without the writes that the guest had flushed in between.

**Cause.** The command checked the blockers of the controller's record, which follows libvirt by up to 2 s, and not at all while `libvirtd` is down.

**Fix.** [The pin](../../decisions/libvirt-lock-driver.md#what-the-pin-holds) has a digest of the disk graph. `GroupManager::check_disk_graph` waits up to 5 s until the record has that digest, and otherwise refuses.
With several disks it repeats the check after the seal, because an overlay in between would freeze one disk earlier. A seal that stays pending lacks that second check.
The detachment of a disk from a stopped VM uses the same check.

**Cost.** One or two reads of the ownership log for each VM snapshot of a domain.

**Tests.** `test_a_vm_snapshot_is_refused_before_the_controller_knows_of_an_overlay`, `DomainPinTest`
