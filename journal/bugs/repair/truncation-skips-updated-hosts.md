# A forced recovery of a merged layer is not sent to hosts that know the merge, whose reads then hang

**Found by** model-run tests of 0.3.0.

**How it showed.** The release of a replaced chain waited for the crashed host of one clone. Two servers of the merged layer were lost, and `storage recover
--accept-data-loss` truncated it. Reads of another attached clone never ended.

**Cause.** `truncate_layer` relies on `LayerCollector` to send the new chain, but `release_replaced_chain` keeps the `updated_disk_names_` of the earlier `chain_version`.

**Fix.** None yet.

**Tests.** `test_a_truncation_reaches_the_hosts_that_have_acknowledged_the_merge` in `tests/integration/faults/test_forced_recovery.py` is an expected failure.
