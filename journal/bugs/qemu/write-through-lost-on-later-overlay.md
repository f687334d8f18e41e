# A migrated write-through IDE or SATA disk lost writes to a later qcow2 overlay in a crash

**Found by** a model, while [fixing the other buses](write-through-lost-on-qcow2-disk.md).

**How it showed.** A raw SATA disk with its cache off migrated, and then got an external snapshot. The overlay's file lacked an
acknowledged write.

**Cause.** QEMU turns the cache of such a disk on when it loads the guest, and has no command that turns it off. The exports
write through instead, which does not reach a qcow2 image's tables.

**Fix.** The [lock driver](../../decisions/libvirt-lock-driver.md) tells the host whether an acquisition belongs to an external snapshot or a block copy.
While the VM's exports write through, the host refuses those before QEMU opens the image, and `virsh` says to stop and start the domain.
libvirt's status file does not distinguish a block copy from a hot plug, so the driver reads the name of the thread's RPC with `virThreadJobGet`.
Hot plugs, backups and resumes have other names.

**Rejected.** Starting the device with the cache off has no effect. Refusing every migration of such a disk would keep all domains
with `cache='directsync'` on SATA from being drained.

**Cost.** The driver learns neither the device nor the format, so the refusal also covers the domain's other disks, and copies to a raw image.
The driver depends on a second private symbol of libvirt, and takes effect once `libvirtd` has restarted. An overlay that exists by then stays exposed until the domain restarts.

**Tests.** `test_a_later_overlay_of_a_sata_disk_gets_each_write`
