# A guest's write cache mode across a migration

**Problem.** A guest that turns off a virtio-blk disk's write cache sends no flushes, and QEMU adds FUA to its writes. That mode
lives in QEMU's block backend, which is not migrated, so the destination acknowledged the writes from our cache. A host crash
then lost 456 of 513 synced writes. QEMU 7.2 and 10.0 behave alike.

| Option | Outcome |
|---|---|
| `config-wce=off` | Prevents the mode, but changes the device's features. Running guests would still need another fix. |
| Start the destination with `write-cache=off` | Not built. The guest can switch during the RAM copy, an older source does not tell the mode, and the setting would survive the guest's reboot. |
| `qemu-io reopen -c writethrough` through the monitor | We expected this to be the setter. QEMU's source refuses it while a device is attached. |
| The export treats every write as FUA | Not built. The host cannot see the guest switch back, and the guest would read a wrong mode. |
| Write-through until the guest's first flush, as in Ceph | Not built. QEMU's own flush at any stop looks like the guest's, and guests that never flush would lose their cache. |
| Write the device's configuration byte through the monitor, as the guest did | Chosen |

The source lists its write-through disks after the stop. The destination writes the byte through the device's legacy I/O region,
with the monitor command `o`, and checks the result with `query-block`. A failed check aborts the migration. A guest with all
caches on costs one more command in the pause.

QEMU does migrate the configuration bytes, and applies the mode after a write to any of them. So a write to the read-only
capacity restores the mode without the source's help. That covers a source of version 0.1, and repairs at adoption a guest that
version 0.1 had already migrated, unless the guest has read the configuration since. It is not enough in general: under SeaBIOS,
whose driver cannot flush, QEMU turns the cache off without updating the byte, and the check would fail.

A device behind a PCIe port has no legacy region unless its model is `virtio-transitional`. Adopted domains therefore
[start the destination with the cache off](../bugs/qemu/write-through-lost-on-qcow2-disk.md) after all.

## Other disk state

Read in the source of QEMU 7.2.

| State | Migrated | Consequence |
|---|---|---|
| Requests that failed and wait for a retry | Yes | |
| Whether a write is unflushed; QEMU skips a flush otherwise | No | None: the source's disks are flushed before the release. |
| The geometry, which QEMU guesses from the partition table at its start | No | A guest that rereads it may see other values. No data depends on them. |
| The mode of a driver that negotiates no flush | No | None: QEMU derives it from the features at each resume. |
