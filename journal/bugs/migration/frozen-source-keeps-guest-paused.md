# A frozen `libvirtd` or daemon on the source can keep a migrating domain paused beyond its deadline

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** `libvirtd` freezes in the pause of the first migration of a domain that was adopted while running. An abort does not resume the guest.

**Cause.** That QEMU has only libvirt's monitor. In `virsh migrate`, only the source's daemon enforces the pause deadline.

**Fix.** None yet.

**Tests.** `test_an_abort_resumes_a_domain_that_was_adopted_while_running_without_libvirtd` in `tests/integration/libvirt/test_migration_run_states.py` is an expected
failure. It covers only the frozen `libvirtd`.
