# A former member that returned during a salvage was removed with the last intact copy of a block

**Found by** a reading of the repair code, model-run, and reproduced in a simulation.

**How it showed.** A block was corrupt on all members. Two former members returned 0 or 10 s apart, and only the second had an intact copy. Both replicas were removed, and the log stayed damaged.

**Cause.** The salvage took the nonmembers that were online at its start. The removal took those that were online at its end.

**Fix.** A repair removes only the nonmembers that were sources of its salvage, and requests another repair for the others.

**Cost.** Such a replica keeps its space for one more repair.

**Test.** `ReturningNonmemberTest`
