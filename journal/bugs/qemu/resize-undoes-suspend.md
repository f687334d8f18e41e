# Before libvirt 9.2, `disk resize` resumes a domain that its operator has suspended meanwhile

**Found by** model-run tests of 0.3.0.

**How it showed.** `virsh suspend` succeeded in the milliseconds for which a resize pauses the guest. The guest then ran.

**Cause.** `pause_for_reconnection` and `reconnect_and_continue` send `stop` and `cont` on handoff's own monitor, and libvirt treats the suspension of a paused
domain as done.

**Fix.** None yet.

**Tests.** `test_a_resize_does_not_resume_a_domain_that_was_suspended_in_its_pause` in `tests/integration/libvirt/test_domain_run_states.py` is an expected
failure.
