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

The driver runs the hook program, so `libvirtd` loads no event loop or protobuf. At the resume inside the pause of `virsh migrate`, it only parses the status file.
A later resume is recognized by the state that the driver returns at the pause. Without that, a snapshot with memory whose pin failed left the guest paused.

The pin used to end 2 s after its cause. It now ends when a reading of the definition follows the end of libvirt's job, so a slow snapshot cannot outlast it.

## What the pin holds

Until 0.3.0 the pin was a boolean, which the host cleared once it had itself read a definition without blockers, and which every new owner cleared. Five bugs lost flushed writes that way, such as
[this one](../bugs/qemu/copy-between-disks-boots-old-disk.md). The invariant is now that a boot or a VM snapshot uses a definition only if storage confirms its disk graph. Only the last option was built.

| Option | Assessment |
|---|---|
| Keep the boolean until the controller acknowledges the definition | It needs a message from the controller, and a lossy recovery of the catalog undoes the acknowledgement. |
| Store the definition in the ownership record | It exceeds the record's 16 KiB. |
| A digest of the whole XML | libvirt 9 and 11 format it differently, and any edit would keep the VM from restarting for 2 s. |
| The host's name, a flag for blockers, and a digest of each device's images, which every acquisition inherits | Chosen. A migration's RESUMED record carries it, so that needs no further append. |

The controller compares the digest with its record to choose the host, and the booting host repeats the check with the pin that its acquisition has recovered. For a stopped VM, the controller reads the pinned
host's definition and commits its digest, so an edit still takes effect elsewhere. A restarted daemon also inherits the pin from storage, and the cache region no longer has it.

`vm stop` on a host that was down used to drop the pin, and with it flushed writes, without a word. Now only the deletion of that host does.

The driver used to guess from the paths whether an acquisition was a change, and libvirt names no network image. It now asks the host at every acquisition outside a start or a migration,
unless that is read-only or follows a pause or a reboot. The host lets the first one of its own boot pass. A pin there was rejected, because a host that failed within milliseconds of a boot would have kept its VM down.

## Costs

- libvirt does not install the header of the plugin ABI. The driver checks the ABI's major version, and the tests load it into libvirt 9.0 and 11.3.
- It replaces `virtlockd`, and libvirt migrates only between hosts with the same lock manager.
- The hot plug or block copy of a network image now needs the daemon and storage, and two appends. So does the first `virsh resume` of a domain that libvirt has started paused.
- If a host fails within about 2 s of a change of a domain's disks, or at any time after one in a controller outage, the VM waits for that host.
- A boot waits for one append if its host or its disks have changed.
