# A failed migration runs later

Both hosts are paused with their clocks while the start request waits in the source's socket. Once both are down and hold no storage lease, the controller reports `failed`.
When they resume, the source executes the request and the handoff completes. The outcome stays `failed`, and the controller records the destination as the owner.

The controller cancels such a start at the source's next report. **Wrong guess: the hosts must therefore reach storage before the controller.** In the simulation, a transfer of an
idle disk also completes if they reach both at once, because the request is already in the socket.

Keeping the migration pending [would prevent a VM's restart](command-outcomes.md#what-remains). A fix could instead commit an ownership record that fences the source before it reports `failed`,
at the cost of the source's unflushed writes. Neither was built. The test uses a disk; a VM has the same code path, unless it has restarted elsewhere.

The test is `CommandOutcomeTest.FailedTransferDoesNotRunLater`.
