# A guest could see an I/O error just before its launcher's death killed it

**Found by** a model-run test of 0.3.0 that failed once, and model-run reading of the code.

**How it showed.** Once, a domain with `error_policy='report'` printed an I/O error as its host was killed. It was not reproduced with a guest; the
unit test shows that the guest's death waited for the daemon's.

**Cause.** The daemon had copies of both ends of the kill pipe, so the signal came only when it closed them, in no fixed order with its NBD
connections. Pipes were also stored by PID, so that of an exited guest could remove the one of a new guest with its PID.

**Fix.** Only the launcher has the write end. Its main thread has a descriptor table of its own, so it closes the pipes before its end kills the
daemon. A pipe removes only the entry that it has added, and is armed only once it is stored.

**Cost.** None.

**Tests.** `tests/unit/supervisor/kill_pipe_test.cc`.
