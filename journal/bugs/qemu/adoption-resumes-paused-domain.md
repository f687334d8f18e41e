# `vm adopt` or a restart of handoff-host resumes a domain that was started paused, or reset while paused

**Found by** model-run tests of 0.3.0.

**How it showed.** A domain ran after `virsh start --paused` and `vm adopt`, and also after `virsh suspend`, `virsh reset` and a reload.

**Cause.** `QemuVm::recover_run_state` sends `cont` in the run states `prelaunch` and `postmigrate`, which it takes for the remains of its own handoff.

**Fix.** None yet.

**Tests.** `test_an_adoption_does_not_resume_a_domain_that_was_started_paused` in `tests/integration/libvirt/test_domain_run_states.py` is an expected failure.
