# On a host whose VMs have many snapshots, all disks stall for hundreds of milliseconds every second

**Found by** model-run tests of 0.3.0.

**How it showed.** 32 idle VMs each had 8 disks of 256 GiB above 120 layers. Cached reads of a disk without snapshots waited for over 100 ms.

**Cause.** `update_group_records` copies, serializes and stores every group's whole layout each second, changed or not, 8 groups in one turn of the event loop. Each
report also hashes every log.

**Fix.** None yet.

**Tests.** `test_the_layers_of_idle_disks_cost_no_cpu_time` in `tests/integration/storage/test_disk_isolation.py` is an expected failure. It measures the CPU time of the
idle daemon.
