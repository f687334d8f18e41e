# A refused transfer failed requests of an incoming export

**Found by** an independent test of the clients' recorded history, model-run.

**How it showed.** Pending `BLOCK_STATUS` requests failed with `EPERM`.

**Cause.** The surrender closed the logs one step of the event loop before the access mode changed. A request that ended in between was
not repeated.

**Fix.** The requests are held before the surrender.

**Tests.** `AbortedTransferTest.PendingRequestOfAnIncomingExportDoesNotFail` runs the destination one step at a time, so it always meets the
race. `test_a_refused_transfer_fails_no_request_of_an_incoming_export` met it in 1 of 3 runs.
