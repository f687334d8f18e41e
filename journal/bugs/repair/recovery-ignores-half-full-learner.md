# A recovery deleted the last, partial copy on a half-full server

**Found by** an independent test of the storage and restore fixes, model-run.

**How it showed.** A learner had copied most of a log when all members were lost. `storage recover` reported a total loss, chose three empty servers and removed the copy.

**Cause.** A learner in its first pass counted only if its server was a valid destination. That check counted the copied bytes twice, so the server looked nearly full.

**Fix.** The check subtracts the copied bytes. If no member has a replica, every learner with data counts.

**Cost.** The recovered log can have a member that is nearly full, is being decommissioned or shares a failure domain, until the repair moves it.

**Test.** `HalfFullLearnerTest`
