# Trusting the catalog: what was deleted, and the one check that remains

## Problem

Version 0.2 assumed that any record could stem from an old etcd backup, and inferred deletions, names and owners from labels and reports.
Nine of its known issues were wrong inferences, and each fix had added a flag. With the catalog on storage, records go back in time only
through `storage recover --accept-data-loss`. The question was what must remain for that case: never two owners, and never two running copies.

## Options

| Option | Result |
|---|---|
| Keep the checks in every command, and delete only the rebuilding of records | Rejected. The comparison of a disk's epoch with `released_epoch` has false positives on stored data: it is the known issue of a disk that an earlier release had recovered and that could not be deleted. It also needs the names of past controllers, and every command would still list all servers. |
| Delete every check | Rejected. A disk that joined a VM after the surviving copy of the catalog would get a second ownership log. Its old owner is fenced from writing, but keeps its lease and serves stale cache hits. |
| One check when a record is confirmed | Chosen: `OwnershipAuthority::check_record_is_current`. Until then nothing uses the record, and afterwards the invariant holds that no unrecorded ownership log lists its disks. |

## Removed

| | Lines under `src/` |
|---|---|
| `log_adopter`, `unknown_logs`, `record_rebuilder`, `group_adopter`, `hardware_label`, `controller_names`, and the special cases in the authority, the managers, the reconciler and the handlers | 2,292 removed, 436 added |
| `cordon_copies`, `cordon_file`, `cordon_list_file`, and the versions of cordons | 455 removed, 30 added |
| Stored and wire fields; `cluster delete-unrecorded` | 67 removed, 148 added |

The stored flags `has_unrecorded_stop`, `has_unreported_deletion` and `is_vm_stopped` are gone, and so are `controller_names`, `cordon_version`
and `CordonRemovals`. Their field numbers are reserved. In memory, `is_complete` and the six flags of `UnknownLog` are gone.
A stop no longer acquires the VM's logs a second time to mark them, and a cordon no longer waits up to 1.5 s for a server's copy.

## Kept, although it was written for restores

| Mechanism | Why |
|---|---|
| The adoption of a newer membership | After a lossy recovery, former members can form a quorum without the later writes. It creates no VM, disk or image. |
| The minimum epoch of a forced recovery, and random IDs | A lossy recovery forgets epochs and IDs. |
| The servers' copy of the longest run lease | It also forgets lease durations, and the confirmation waits for them. |
| A rollout's runner stores its record again | A rollout needs no confirmation, and an older record lacks commands that have started. |
| The closing of an unrecorded incoming export | It has no data, and would keep its host from being safe to reboot. |

## Surprises

- A server of version 0.2 reports the cordons of all hosts. Once that field was reserved, protobuf kept it as an unknown field, which would count towards the
  16 KiB limit of a server's record and be stored in it. The controller discards unknown fields of that report.
- A host's report can be older than the deletion of a group, so a group is listed as unrecorded only after three report intervals.
- `is_complete` had a second job: it kept a leader with an empty etcd from resetting a damaged shard. The read-only state does that now.
