# After a migration, a write-through guest lost writes to a qcow2 image

**Found by** model-run tests of 0.3.0.

**How it showed.** A q35 guest turned its write cache off, migrated, and wrote to unallocated clusters. After a host crash the
blocks were missing.

**Cause.** The destination could not [restore the mode](../../decisions/qemu-write-cache.md) behind a PCIe port, and made the
exports write through instead. With the device's cache on, QEMU keeps qcow2's tables in memory.

**Fix.** The source adds a `qemu:override` with `write-cache=off` for each such device to the XML that it sends, and the
destination aborts if the list at the stop has any other. Definitions do not keep the override. Devices whose driver has not
accepted `VIRTIO_BLK_F_CONFIG_WCE`, as under SeaBIOS, are left out, because QEMU derives their mode. A guest that already has
write-through exports gets all caches turned off at its next migration. By reading, a write that waited for an adoption also
lacked FUA under such exports; the mode is now read when the write executes, for which there is no test.

**Rejected.** `cache='directsync'` would stay in a transient domain's definition, and by QEMU's source a machine type before 5.1
would then lack the flush feature. Writing the byte through the PCI configuration window would cover neither SCSI nor the requests
right after libvirt's `cont`.

**Failure.** The first version trusted the mode with which a device starts. A run on every bus showed that QEMU turns the cache of
an IDE or SATA disk on when it loads the state. Such a raw disk keeps the write-through exports, and one with qcow2 aborts the
migration. A qcow2 image or overlay that such a guest gets after a migration was exposed, and is [now refused](write-through-lost-on-later-overlay.md).

**Cost.** The cache also starts off after a reboot within that QEMU. A migration aborts if the guest turns a cache off during it,
and from an older source unless the XML turns that cache off. A guest that 0.3.0 has migrated stays exposed until its next
migration or boot.

**Tests.** `test_a_qcow2_device_behind_a_pcie_port_keeps_writing_through`,
`test_a_migration_aborts_if_the_guest_turns_a_cache_off_meanwhile`,
`test_a_sata_disk_with_qcow2_does_not_migrate`, `test_a_raw_sata_disk_writes_through_its_export`
