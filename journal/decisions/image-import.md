# Imports that are exact or refused

## Problem

Imports succeeded with wrong data in five ways: a guest-written qcow2 header selected the format of a raw export, archives were
stored as raw disks, truncated images read as zeros, an image that QEMU had marked as corrupt was read anyway, and a VHD lost the
sectors beyond its rounded CHS geometry.

## The format

| Option | Result |
|---|---|
| Always require `--format` | Safe, but it breaks `image import debian debian.qcow2`, the common case. |
| The extension decides | A qcow2 file named `.img`, as Ubuntu ships, would be stored as raw. |
| The extension and the signature must agree | Chosen. A guest can cause a refusal, but never a different format. An export refuses a name such as `backup.qcow2`, which would otherwise close the loop. |

## Truncation

QEMU fills a read beyond the end of a file with zeros, in its generic block layer, so no driver option turns it into an error.

| Check | What it misses |
|---|---|
| `qemu-img check` | qcow and VHD have none. For qcow2 it reports only references that are a whole cluster or more past the end. |
| `qemu-img map`, compared with the file size | Compressed clusters have no offset, and a missing mapping table reads as "unallocated". |
| Our own walk of the qcow, qcow2 and VMDK tables | Covers those two gaps. |

All three run. The test truncates 13 variants of the formats at 8 or 9 sizes each, and it found one more case: QEMU compares a VHDX file's
size after rounding it up to a sector, so a file that lacked one byte imported with a zero in its place.

## Exports of attached disks

Storage has no snapshots. Refusing every attached disk was simplest, but it would also refuse an idle one, and one whose host is
dead. The controller instead compares each log's position before and after. If none has advanced, every read saw one state.
