# A drain reports a host as safe to reboot beside an unadopted domain if its daemon cannot reach libvirtd

**Found by** model-run tests of 0.3.0.

**How it showed.** libvirtd was down, which does not affect its guests, and `handoff-host` was reloaded. `host drain` exited with 0.

**Cause.** `DomainScanner` ignores every failed scan, so its initial empty list is reported as a confirmation that no domain runs.

**Fix.** None yet.

**Tests.** `test_a_host_that_has_never_reached_libvirtd_is_not_safe_to_reboot` in `tests/integration/libvirt/test_domain_census.py` is an expected failure.
