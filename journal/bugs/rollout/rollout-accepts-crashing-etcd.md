# An etcd member that crashes during its soak is still `done`, so a patch that crashes etcd reaches all members

**Found by** model-run tests of 0.3.0.

**How it showed.** The patched etcd crashed 8 s after each start, and returned 3 s later. The rollout saw it down, and continued with the next member.

**Cause.** `has_crashed` needs an incarnation, which etcd lacks. `poll_soak` only suspends the soak time while the member is down, and `check_patched_host` fails it only
after 10 to 60 s of downtime in all.

**Fix.** None yet.

**Tests.** `test_an_etcd_member_that_crashes_during_its_soak_stops_the_rollout` in `tests/integration/drain/test_rollout_daemons.py` is an expected failure.
