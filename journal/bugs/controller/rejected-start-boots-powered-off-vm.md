# A rejected `vm start` boots a VM whose guest has just powered itself off

**Found by** model-run tests of 0.3.0.

**How it showed.** The guest powered itself off while its host's reports were delayed. `vm start --host` named a cordoned host and exited with 1, but the VM booted later.

**Cause.** `start_vm` detaches an exited guest before `boot_vm` checks the destination, and ignores `is_vm_powered_off`. The record keeps `should_run`, and the host no
longer reports the power-off.

**Fix.** None yet.

**Tests.** `test_a_rejected_start_does_not_boot_a_vm_that_has_just_powered_itself_off` in `tests/integration/faults/test_vm_starts.py` is an expected failure.
