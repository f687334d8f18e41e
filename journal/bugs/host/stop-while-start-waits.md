# A server that waited for space at its start ignored SIGTERM

**Found by** an independent test of the storage side, model-run.

**Symptom.** On a full file system without the index's reserve, the server stayed `down`, and did not exit after SIGTERM.

**Cause.** The main task awaited the start before the shutdown request, and the server listened and reported only after every shard had opened.

**Fix.** A shutdown request cancels the start. A shard that has not opened after 3 s on a full file system is reported as offline with that cause, while
its open continues.

**Cost.** Such a server is `quarantined` instead of `down`, so its replicas start to move after twice `node_timeout`. An empty directory on a full file
system ends the daemon with that error.

**Test.** `test_a_server_that_waits_for_space_reports_that_and_can_be_stopped` in `tests/integration/test_storage_devices.py`.
