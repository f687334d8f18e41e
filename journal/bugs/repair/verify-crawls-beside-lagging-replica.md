# `storage verify` compared 1 MiB a second beside a lagging replica

**Found by** an independent test of the storage side, model-run.

**Symptom.** With one reachable member that could not catch up, the command had not ended after 100 s for 288 MiB.

**Cause.** Each request of the comparison waited 1 s for that member before leaving it out, which was also the request's time limit. It thus compared one page.

**Fix.** The time limit starts after the first page, and is four times what that page took, between 1 and 15 s.

**Test.** `LaggingComparisonTest`.
