# Patched hosts that lose power with their zone stop the rollout as `failed` if its runner was down too

**Found by** model-run tests of 0.3.0.

**How it showed.** The runner was killed together with a zone, and resumed after that zone's return.

**Cause.** `wait_for_outage` excuses a crash only if a runner has seen the host down while its zone was lost. The controller records only `crash_count`, which
`has_crashed` attributes to the patch.

**Fix.** None yet.

**Tests.** `test_a_patched_host_does_not_fail_if_its_zone_was_lost_together_with_the_runner` in `tests/integration/drain/test_rollout_zones.py` is an expected failure.
