# Block copies and backups through libvirt

## A pivot left the definition behind

The first test that moved a disk out and rebooted found the persistent XML unchanged. libvirt updates it at a pivot only if it has the
live source, and the definition had a placeholder socket. A reboot would have used the outdated disk, and `vm detach-disk` removed the device.

1. **Copy the live source into the definition when the host notices the change.** A crash within that second loses flushed writes, and
   a pivot cannot be told from an edit for the next boot.
2. **Give the definition the live exports while the guest runs.** Chosen: libvirt then updates it itself. A quick `virsh destroy` and
   `virsh start` could now reach the exports, so they refuse new connections once the guest has exited.

A transient domain has no definition. A crash between its pivot and the next report booted the old disk, with flushed writes missing. Its boot
is now refused while the record has both a `handoff` disk and a copy or another writable disk.

libvirt has no hook before a pivot, so a host that is lost just after a copy out could have its VM restarted elsewhere on the outdated disk.
The copy waits until the host has [pinned the VM](libvirt-lock-driver.md).

## Checkpoints

libvirt 9.0 refuses a checkpoint on a raw disk, and an incremental backup from a bitmap for which it has no checkpoint.

1. **Transient bitmaps through the monitor.** They bypass libvirt's backup API, which backup tools use. Not built.
2. **A qcow2 file with the disk as its raw data file.** The image would have to name an export, which changes with each attachment. Not built.
3. **qcow2 inside the disk.** Chosen. The bitmaps move with the disk.

That needs `late-block-activate`, or the destination could read qcow2's tables before its cache is revalidated. The host also must not fail
such a VM's requests to end a pause. A crash leaves the bitmap marked as in use, and libvirt refuses it, so no backup is silently incomplete.
