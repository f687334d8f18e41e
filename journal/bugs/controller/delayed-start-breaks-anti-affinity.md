# Two VMs of one anti-affinity group can run on one host, because placement ignores an unanswered start

**Found by** model-run tests of 0.3.0.

**How it showed.** A host was frozen while one VM's start was sent to it, and the other VM lost its host. When the host continued, it executed the start, and the
controller restarted the other VM there too.

**Cause.** `open_group` calls `record_absence` for an open that is still valid, which removes the VM from the host's load. `is_recorded` ignores a group that the host
reports as opening. `--max-vms` and `--vm-memory` use the same load.

**Fix.** None yet.

**Tests.** `test_an_unanswered_start_counts_for_anti_affinity` in `tests/integration/faults/test_vm_starts.py` is an expected failure.
