# `cluster shutdown` says that every disk is closed while a host serves an unrecorded disk with dirty data

**Found by** model-run tests of 0.3.0.

**How it showed.** A disk was created after the etcd backup, and a lossy recovery of the catalog left it without a record. The command exited with 0, and the disk still
accepted writes.

**Cause.** `shut_down_site` lists only recorded VMs and disks.

**Fix.** None yet.

**Tests.** `test_a_shutdown_does_not_succeed_while_a_host_serves_an_unrecorded_disk` in `tests/integration/faults/test_forced_recovery.py` is an expected failure.
