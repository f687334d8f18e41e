# After a crash of the host's daemon, VMs with many snapshots are rebooted, because the next one starts slowly

**Found by** model-run tests of 0.3.0.

**How it showed.** 64 VMs each had 8 disks of 256 GiB above 120 layers. After `SIGKILL` of the daemon, the controller took them over.

**Cause.** `Host::start` and `merge_stored_records` parse, copy and open every group's whole layout before the first lease is renewed or report sent.

**Fix.** None yet.

**Tests.** `test_layers_do_not_delay_the_first_report_after_a_crash_of_the_daemon` in `tests/integration/storage/test_many_layers.py` is an expected failure. It measures
the next daemon's CPU time until its first report, with fewer VMs and without the takeover.
