# A `disk detach` that failed with its controller closed the export later

**Found by** an independent test of the ownership commands, model-run.

**How it showed.** The controller restarted during a slow flush, and the command failed. `disk attach` then succeeded, and 9 s later the host removed
the export. With a writing client, it held the requests for 17 s instead.

**Cause.** The request waited on the host for up to 20 s for [its flush](../host/failed-detach-completes-later.md), and then began the close. The leases of the
next leader, which knew nothing of it, extended its deadline.

**Fix.** A close begins only when a valid request arrives. A request that has waited only answers, and the controller repeats it every 2 s, so the
flush continues exactly while a controller asks for it.

The simulation showed two more cases. A request that the network delayed across the failover ended a later `disk attach` or `vm start`; these commands
and `disk transfer` now wait until it has expired. And `disk attach` confirmed an owner that an interrupted takeover then displaced; it now fails
until that takeover has ended.

**Cost.** One more round trip in each detachment, and one every 2 s during its flush. Those commands wait in the first 5 s of a term. A detachment fails
if its host becomes unreachable for 30 s before the close has begun. A client's requests can wait for 7 s beyond a failure.

**Limit.** A stop, a start or a takeover whose leader fails has already been recorded, and the next leader completes it. The error says that the command
may have taken effect.

**Tests.** `InterruptedCloseTest`, `DelayedCloseTest` and `AttachmentDoesNotConfirm*` in `tests/simulation/controller/unanswered_command_test.cc`.
