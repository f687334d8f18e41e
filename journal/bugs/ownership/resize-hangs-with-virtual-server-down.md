# With one of three virtual storage servers down, growing an attached disk past a multiple of 32 GiB hangs

**Found by** model-run tests of 0.3.0.

**How it showed.** `disk resize` from 20 GiB to 40 GiB stayed pending. Snapshots of the VM were refused meanwhile, and once stopped it did not start again.

**Cause.** The resize adds a log, whose known end `DiskResizer::resize_disk` forgets and `adopt_known_ends` does not supply. `probe_promised_epoch` then needs all three
virtual replicas.

**Fix.** None yet.

**Tests.** `test_a_resize_adds_a_log_while_a_virtual_server_is_down` in `tests/integration/faults/test_degraded_storage.py` is an expected failure.
