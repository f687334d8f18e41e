# A rollout's own cordon makes a zone count as lost, and the rollout then waits forever with a drained host

**Found by** model-run tests of 0.3.0.

**How it showed.** One of a zone's two hosts was down, and the rollout drained the other.

**Cause.** `summarize_zones` omits a cordoned, empty host that is up, so "1 of 2 down" becomes "1 of 1 down". `authorize_command` waits for a lost zone without a timeout.

**Fix.** None yet.

**Tests.** `test_the_cordon_of_a_rollout_does_not_make_a_zone_count_as_lost` in `tests/integration/drain/test_rollout_zones.py` is an expected failure.
