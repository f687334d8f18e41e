# A drain of VMs with many snapshots saturates the destination's event loop, and moves no VM

**Found by** model-run tests of 0.3.0.

**How it showed.** 32 VMs each had 8 disks of 256 GiB above 120 layers. Their drain on idle storage did not end, and the destination's other disks stalled.

**Cause.** `verify_paths` starts coroutines for each replica of each layer's log, and the source requests that check every 100 ms. Concurrent migrations keep the
destination's round trip above the admission budget.

**Fix.** None yet.

**Tests.** `test_layers_cost_the_destination_no_cpu_time_during_the_copy_of_memory` in `tests/integration/storage/test_many_layers.py` is an expected failure. It measures
the destination's CPU time during one migration.
