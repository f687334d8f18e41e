# handoff-openstack-drain exits with 0 if the database of Nova's cell stops answering

**Found by** model-run tests of 0.3.0.

**How it showed.** The cell's database became unreachable during a drain. The program reported success while the instances still ran on the host.

**Cause.** By default, Nova's lists omit the records of a down cell, and still have the status 200. `drain_host` takes one empty list as proof.

**Fix.** None yet.

**Tests.** `test_a_drain_does_not_succeed_while_the_database_of_the_cell_is_down` in `tests/integration/openstack/drain_checks.py` is an expected failure.
