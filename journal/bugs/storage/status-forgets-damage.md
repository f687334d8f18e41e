# A restart cleared `damaged_log_count`

**Found by** an independent test of the known issues, model-run.

**Symptom.** After a rolling restart, the count was 0 while a block still read as `EIO`.

**Cause.** The damaged ranges were only in memory. A comparison without one peer also cleared a conflict with that peer.

**Fix.** A replica's attributes hold the span of its damage, and whether it includes a conflict. The retry every 30 s narrows or clears the span.
Only a comparison with all members clears a conflict.

**Cost.** One small write when the span changes, and one comparison of the whole span after a restart.

**Test.** `DamagedCopyTest.DamageIsReportedAfterARestartUntilAnOverwrite` and `LegacyDataTest.ConflictIsStillReportedWhileTheForkedReplicaIsDown`.
