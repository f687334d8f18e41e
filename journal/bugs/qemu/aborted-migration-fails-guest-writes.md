# An aborted migration fails the writes of an adopted domain whose disk has `error_policy='report'`

**Found by** model-run tests of 0.3.0.

**How it showed.** Storage stalled during the RAM copy, and the migration was refused at its converge timeout. The guest got I/O errors.

**Cause.** QEMU waits for the guest's requests while it ends the copy. `QemuVm::interrupt_blocking_requests` fails them with `ENOSPC` whatever the device's
policy is, but only `stop` and `enospc` repeat them.

**Fix.** None yet.

**Tests.** `test_a_migration_that_ends_in_a_storage_stall_fails_no_write` in `tests/integration/libvirt/test_domain_error_policies.py` is an expected failure.
