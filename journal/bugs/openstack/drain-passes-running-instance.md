# handoff-openstack-drain exits with 0 while a guest runs on the host after its failed evacuation

**Found by** model-run tests of 0.3.0.

**How it showed.** A host's `nova-compute` died, and the evacuation of its running instance failed. The drain then reported that no instance runs there.

**Cause.** `drain_host` counts an instance in ERROR as stopped unless its `power_state` is running or paused. The failed evacuation stores the destination's
value, which is unknown.

**Fix.** None yet.

**Tests.** `test_a_drain_does_not_succeed_while_a_guest_runs_after_its_failed_evacuation` in `tests/integration/openstack/drain_checks.py` is an expected
failure.
