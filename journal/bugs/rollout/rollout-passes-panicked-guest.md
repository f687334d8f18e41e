# A canary passed its soak although a guest had panicked on it

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** Beside a running VM, a `panicked` one was ignored.

**Cause.** Only a restart counted as a crash.

**Fix.** Panics and errors of the accelerator add to [the host's counter](soak-misses-early-crash.md), even if the guest resets itself
before the next report. An `unresponsive` VM stops the soak time, and fails the host after the health timeout.

**Cost.** A guest that panics for its own reasons fails a soaking host.

**Test.** `test_a_panic_beside_a_running_vm_fails_the_soak`

The script requires that the host is still soaking just after the panic is visible. If the rollout polls first and fails the host, which is the
right result, the script reports a setup error.
