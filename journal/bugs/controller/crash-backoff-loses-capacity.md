# A `critical` VM whose guest crashes twice loses its capacity to a waiting `low` VM, and stays down

**Found by** model-run tests of 0.3.0.

**How it showed.** After a host's failure, a `low` VM waited for capacity. The guest of a `critical` VM on the remaining host crashed twice within a minute, and the `low`
VM started there.

**Cause.** `Reconciler::reconcile_vm` detaches the VM and returns during the backoff, before `RestartPlanner::add_vm`. The VM has no reservation, so `DeferredRestarts`
gives its capacity away.

**Fix.** None yet.

**Tests.** `test_a_critical_vm_keeps_its_capacity_during_its_crash_backoff` in `tests/integration/faults/test_vm_starts.py` is an expected failure.
