# A guest that libvirt 9 resumes during a graceful restart of handoff-host gets I/O errors

**Found by** model-run tests of 0.3.0.

**How it showed.** A domain whose disk was copied in, and so kept its default error policy, was suspended before the daemon stopped, and resumed before its next
start.

**Cause.** `DomainVm::prepare_detach` relies on a pause that any client of libvirt can end, and the lock driver admits every resume after a pause.

**Fix.** None yet.

**Tests.** `test_a_resume_during_a_restart_of_the_daemon_fails_no_request` in `tests/integration/libvirt/test_domain_error_policies.py` is an expected failure.
