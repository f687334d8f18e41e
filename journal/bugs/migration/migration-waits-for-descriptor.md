# A migration whose RAM stream never started had no timeout

**Found by** an independent test of resource limits, model-run.

**How it showed.** With the source out of descriptors when QEMU connected, the migration stayed `pending`.

**Cause.** The converge timeout was checked only at the end of a pass.

**Fix.** A copy whose byte count has not grown for the converge timeout is refused. A freeze of QEMU does not count, because
it has its own timeout.

**Cost.** None.

**Tests.** `MemoryConvergenceTest.RefusesAPassThatStopsAdvancing`
