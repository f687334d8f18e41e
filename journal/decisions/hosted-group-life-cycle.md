# One state for a hosted group

`HostedGroup` had a reported state, nine flags, and three members whose presence also meant a state. Resizes and hot plug added two more. Their combinations
were not listed anywhere, and three were wrong once a change of disks could replace the `DiskSet`:

- The preparation of a close, or the first flush of a graceful stop, could still use the replaced disks.
- A read in flight kept the replaced ownership group alive beside its successor.
- A stop called `prepare_detach` after it had held the requests, although QEMU's `stop` waits for them.

These were found by reading, and not reproduced.

## Design

`GroupLifeCycle` is a variant. Each state names its predecessors, owns its data (a migration, a clean-stop record, a change of disks), and a transition from any
other state aborts the process. The request to end (close or suspend) stays separate, because it can arrive in every state and takes effect later.
`GroupClosing` and `GroupSuspension` read that state and never change it. Both can hold requests, so `RequestHolds` counts the reasons.

## Changes of disks

| Question | Options | Choice |
|---|---|---|
| A stop during the reacquisition | Suspend the group as after a restart; wait | Wait, as for a handoff. The record would need the promised epoch of an added disk, and the window is a few round trips. |
| A repeated request | Change again; succeed if the disks are equal | Succeed. A change empties the cache, and the controller repeats a request until it has an answer. |
| Final positions of a removed disk | Return the last ones always; only to the same generation | The same generation. Later, another owner may have written, and a stale known end would permit a lossy recovery. |
| The VM learns its disks | While requests are held; afterwards | Afterwards, on a worker. It writes to the socket directory, which may be stalled. |
