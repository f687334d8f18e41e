# Nova's deletion of the instance that has filled the pool hangs, so OpenStack cannot free the space

**Found by** model-run tests of 0.3.0.

**How it showed.** A guest wrote until the pool refused its disk. Its instance then stayed in `deleting`, and Nova showed no cause. Only `handoff vm delete
--discard-unflushed` helps.

**Cause.** `HandoffDriver.destroy` never sets `discard_unflushed`, so the deletion waits for a flush that needs the space which only the deletion can free.

**Fix.** None yet.

**Tests.** `test_the_deletion_of_the_instance_that_has_filled_the_pool_ends` in `tests/integration/openstack/fault_checks.py` is an expected failure.
