# A failed migration runs later

Both hosts are paused with their clocks while the start request waits in the source's socket. Once both are down and hold no storage lease, the controller reported `failed`.
When they resumed, the source executed the request and the handoff completed. The outcome stayed `failed`, and the controller recorded the destination as the owner.

The controller cancels such a start at the source's next report. **Wrong guess: the hosts must therefore reach storage before the controller.** In the simulation, a transfer of an
idle disk also completes if they reach both at once, because the request is already in the socket.

| Option | Why not |
|---|---|
| Keep the migration active | It blocks the VM's restart, `vm start` and a takeover of the disk. |
| Commit an ownership record before `failed` | It discards the unflushed writes of a source that is only paused, also if no host could restart the VM. |
| A second request that confirms the start | It can wait in the socket too, and the hosts can be paused in any later phase. |
| **End it for the group, and defer only the outcome** | Chosen. The others were not built. |

The record is stored as failed with `unconfirmed_epoch`, so restarts, drains and alerts act at once. The API reports it as pending. `FailureConfirmer` makes it `failed` once the source
has cancelled it and still owns the group, or a takeover or detachment has followed, and `completed` if the destination has become the owner by the handoff.
The cost: a `disk transfer` between two dead hosts stays pending until the disk is taken over or detached. A drain's counts and the VM's history keep the attempt as failed.

The tests are the transfers of paused hosts in `CommandOutcomeTest`.
