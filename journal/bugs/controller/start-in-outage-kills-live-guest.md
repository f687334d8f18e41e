# `vm start` of a VM that should already run replaces its live guest during a short network outage

**Found by** model-run tests of 0.3.0.

**How it showed.** Two of three hosts were cut off for 14 s, which restarts nothing by itself. A repeated `vm start` booted the VM elsewhere, and its acknowledged,
unflushed write was lost.

**Cause.** `GroupManager::select_start_mode` skips the grace periods for every start by a command, also if the VM already should run.

**Fix.** None yet.

**Tests.** `test_a_start_in_a_wide_outage_keeps_the_guest_of_a_vm_that_should_run` in `tests/integration/faults/test_vm_starts.py` is an expected failure.
