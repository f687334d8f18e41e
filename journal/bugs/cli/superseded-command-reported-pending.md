# A command that is superseded while its client waits exits with 3, "is pending", although it has ended

**Found by** model-run tests of 0.3.0.

**How it showed.** `vm start` waited for a frozen host, and `vm stop` overrode it. The start exited with 3 instead of 1.

**Cause.** `end_overrides` ends the command with `kCancelled`, which becomes the gRPC status `CANCELLED`. The client's `invoke_method` takes that for a lost answer,
repeats the call, and reports an unknown outcome.

**Fix.** None yet.

**Tests.** `test_a_start_that_is_superseded_while_its_client_waits_fails` in `tests/integration/faults/test_vm_starts.py` is an expected failure.
