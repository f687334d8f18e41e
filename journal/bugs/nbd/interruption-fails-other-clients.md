# A migration failed the requests of other NBD clients

**Found by** a model-run recorded check, in 21 of 31 runs: a second client of a QEMU guest's export got `ENOSPC` for a read, or `EIO`, from a healthy pool.

**Cause.** To end a pause, the source fails requests that QEMU will repeat. It did so for every connection of the export.

**Decision.** The NBD server compares each connection's `SO_PEERCRED` with the PID of the guest's QEMU. Only that process is interrupted or rejected.

| Option | Result |
|---|---|
| A private export name for QEMU | Not built. An adopted QEMU already uses the public name, and two exports would not order their connections' writes. |
| Serve other clients during the stop | Not built. Their writes would lengthen the final flush without a limit. They wait instead, if QEMU's would be rejected. |
| One limit of bytes in flight for all clients | An interruption used to free all of it. A waiting client could now hold it, so that QEMU's requests would be neither read nor failed. QEMU has its own. |

**Cost.** An export can hold 128 MiB instead of 64 MiB. The pause still waits for another client's writes and flushes that are in flight at the stop,
and aborts at its deadline. If a client has disconnected with a write in flight, QEMU's next write is ordered behind it, and cannot be interrupted before it ends.

**Tests.** `HypervisorClientTest`, `test_another_client_gets_no_error_from_the_stops_of_a_guest`, `test_a_refusal_in_an_outage_leaves_a_reading_guest_running`.
