# A migrated write-through IDE or SATA disk loses writes to a later qcow2 overlay in a crash

**Found by** a model, while [fixing the other buses](write-through-lost-on-qcow2-disk.md).

**How it showed.** A raw SATA disk with its cache off migrated, and then got an external snapshot. The overlay's file lacked an
acknowledged write.

**Cause.** QEMU turns the cache of such a disk on when it loads the guest, and has no command that turns it off. The exports
write through instead, which does not reach a qcow2 image's tables.

**Open.** Starting the device with the cache off has no effect. Refusing every migration of such a disk would keep all domains
with `cache='directsync'` on SATA from being drained. Restart the domain before a snapshot or a block copy, or use virtio or SCSI.

**Tests.** `test_a_later_overlay_of_a_sata_disk_gets_each_write`, which is expected to fail
