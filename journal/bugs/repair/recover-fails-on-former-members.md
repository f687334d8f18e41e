# A forced recovery always fails for a log whose replicas moved to lost servers after the last etcd backup

**Found by** model-run tests of 0.3.0.

**How it showed.** After the backup, a decommission moved a disk's replicas to the catalog's servers, which were then lost with etcd. Every `storage recover
--accept-data-loss` failed with `LOG_STATUS_UNKNOWN_LOG`, and the disk could not be attached.

**Cause.** The recovered catalog names the former members. `force_recovery` creates the new replicas with the recorded membership number, which they refuse because they
removed their replicas at a later one.

**Fix.** None yet.

**Tests.** `test_a_log_is_recovered_on_servers_that_have_removed_their_replicas` in `tests/integration/faults/test_forced_recovery.py` is an expected failure.
