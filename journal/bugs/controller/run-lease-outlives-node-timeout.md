# Two copies ran after `--node-timeout` was lowered

**Found by** an independent test of the control plane, model-run. The new leader restarted a
frozen host's VM 42 s before the old guest stopped.

**Cause.** Each leader waited for its own timeout, not for the lease that its predecessor had granted.

**Fix.** A leader stores both durations in `cluster/state` before its first grant. The next one waits for the larger values, and lowers them
once they have passed.

**Cost.** A lower timeout speeds up restarts only after the old one has passed once.

**Test.** In `run_lease_test.cc`: `LoweredNodeTimeoutDoesNotShortenAGrantedLease` and `LoweredRestartTimeoutDoesNotShortenAGrantedLease`.
