# A guest at its dirty limit with large writes was never slowed

**Found by** an independent test of the pause, model-run.

**How it showed.** With writes of 4 MiB on storage that accepts 16 MiB/s, every transfer was refused for lack of progress.

**Cause.** The delay limit doubled only if the capped delays added up to 3/4 of the time, which few, large writes never
reach.

**Fix.** It doubles if more than a quarter of the new blocks escaped the pacing, and the backlog did not shrink.

**Cost.** None.

**Tests.** `ThrottleTest.LargeWritesAtTheDirtyLimitConverge`
