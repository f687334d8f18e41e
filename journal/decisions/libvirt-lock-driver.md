# A lock driver that makes libvirt wait for the pin

**Problem.** An external snapshot moves an adopted domain's writes to a file at once. The host set the pin when QEMU reported a job, or at its next
reading of the definition. With `--reuse-external` there is no job, so the pin came up to 1 s late, and never while `libvirtd` was down. If the host failed in
between, the VM restarted elsewhere without flushed writes. Found by reading, and then reproduced by
`test_a_snapshot_into_an_existing_file_follows_the_commit_of_the_pin`.

No other machine can tell a failure just before the snapshot from one just after it, so libvirt has to wait for the pin. Only the last option was built.

| Option | Result |
|---|---|
| Poll faster, or watch libvirt's status file | A shorter window, which is no fix |
| Pin every adopted domain always | None restarts after its host's loss |
| Hold the flush that QEMU sends to the old image | QEMU omits it if nothing was written since the last one, and it looks like the guest's own. |
| Block the operation in QEMU, by making the disk the backing file of a dummy node | That also blocks copies and resizes. |
| A hook script | libvirt calls none for a snapshot. |
| A lock driver | libvirt calls it before it opens any image for a running guest, and fails the command if it fails. Chosen. |

The driver runs the hook program, so `libvirtd` loads no event loop or protobuf. At the first resume of a process, which is inside the pause of `virsh migrate`, it only parses the status file.
A later resume is recognized by the state that the driver returns at the pause. Without that, a snapshot with memory whose pin failed left the guest paused.

The pin used to end 2 s after its cause. It now ends when a reading of the definition follows the end of libvirt's job, so a slow snapshot cannot outlast it.

## Costs

- libvirt does not install the header of the plugin ABI. The driver checks the ABI's major version, and the tests load it into libvirt 9.0 and 11.3.
- It replaces `virtlockd`, and libvirt migrates only between hosts with the same lock manager.
- libvirt names no network image to the driver. A snapshot is recognized by its job instead. A block copy to a network image is still pinned by QEMU's job event, which precedes the whole copy.
