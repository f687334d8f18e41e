# A domain with a write-through USB disk never migrated under QEMU 7.2

**Found by** a model-run test of [the fix for write-through guests](write-through-lost-on-qcow2-disk.md), which had caused it. No release has it.

**How it showed.** A Linux guest turned off the cache of a USB disk. Every migration then aborted, with the advice to repeat it. QEMU 10 was not affected.

**Cause.** The destination starts `usb-storage` with `write-cache=off`, and QEMU 7.2 does not pass that on to the SCSI disk inside it.

**Fix.** Such a destination also gets `-global scsi-hd.write-cache=off`. Write-through exports were rejected, because they
[do not protect a later overlay](write-through-lost-on-later-overlay.md).

**Cost.** That domain's other USB disks, and its SCSI disks without a `cache` attribute, also write through until QEMU exits.

**Tests.** `test_a_usb_disk_keeps_writing_through`
