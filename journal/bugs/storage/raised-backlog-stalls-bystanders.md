# A handoff's backlog on a slow server stalled other guests

**Found by** running `SlowReplicaTest` with other seeds than 1, model-run. There is no script.

**How it showed.** With 16 seeds, 7 of 32 runs exceeded the 100 ms that the test allows a bystander's write. The longest took 226 ms.

**Cause.** The first record of a handoff's destination raises its log's queued writeback to the highest class. On a device of 4 MiB/s,
that backlog lasts up to 250 ms, and every other guest's commit waited for all of it.

**Fix.** After each raised record, other urgent writes of up to its size go first. Putting raised records behind all urgent ones was
not tried: a flush behind its own writeback would then wait for the whole guest queue once for each record.

**Cost.** Beside a saturating load of other guests' commits, a raised backlog takes up to twice as long.

**Test.** `SlowReplicaTest` has 16 seeds, and passed with 100. Its setup keeps the limit of 3 s for seed 1, and has 4 s for the others,
which took up to 3.35 s: a host waits for a slow server again after a grant that arrives within 2 s.
