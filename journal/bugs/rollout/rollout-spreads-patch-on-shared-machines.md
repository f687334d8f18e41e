# A rollout does not soak the storage server on a host's machine, so a patch that crashes it reaches them all

**Found by** model-run tests of 0.3.0.

**How it showed.** With `--role storage,host` on machines that run both, the patched `handoff-storage` crashed every 8 s. The rollout patched every machine and exited
with 0.

**Cause.** `omit_shared_machines` drops the server from the rollout, and `check_patched_host` checks only the entry's own daemon. `colocated_nodes` is checked once,
before the soak.

**Fix.** None yet.

**Tests.** `test_a_server_that_crashes_during_the_soak_of_its_machine_stops_the_rollout` in `tests/integration/drain/test_rollout_daemons.py` is an expected failure.
