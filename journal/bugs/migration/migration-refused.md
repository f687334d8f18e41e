# Some safe migrations are refused, such as a `virsh migrate --postcopy` that never switches to postcopy

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** `virsh migrate --postcopy` fails at once. [The known issues](../../../docs/known-issues.md#known-limits) have other refusals on healthy storage.

**Cause.** The hook refuses the job's flag, and not the switch to postcopy.

**Fix.** None yet.

**Tests.** `test_a_migration_that_only_permits_postcopy_completes` in `tests/integration/libvirt/test_migration_run_states.py` is an expected failure. It covers only
`--postcopy`.
