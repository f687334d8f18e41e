# A refused transfer failed requests of an incoming export

**Found by** an independent test of the clients' recorded history, model-run. Script: `incoming_read_fails_at_abort.py`.

**How it showed.** Pending `BLOCK_STATUS` requests failed with `EPERM`.

**Cause.** The surrender closed the logs one step of the event loop before the access mode changed. A request that ended in between was
not repeated.

**Fix.** The requests are held before the surrender.

**Test.** `test_a_refused_transfer_fails_no_request_of_an_incoming_export`. It depends on a race, and failed in only 1 of 3 runs without
the fix. A simulated abort with one pending request did not meet the race.
