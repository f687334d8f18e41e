# `HandoffMigrationFailed` missed a failure at the end of a term

**Found by** a model's reading of [the previous fix](alert-misses-first-failed-migration.md).

**How it showed.** If the leader changed between a failed migration and the next scrape, no metric of a controller showed the failure.

**Cause.** The counter is in the leader's memory, and starts at 0 in each term.

**Fix.** The rule also fires on `handoff_controller_recent_failed_migrations`, which counts the records in etcd.

**Cost.** The rules file must be installed again. Each scrape of the leader reads up to 20,000 finished migrations in its memory.

**Tests.** `MigrationOutcomeTest.NextLeaderReportsAFailureForFifteenMinutes` and `test_a_failed_migration_of_an_earlier_term_raises_one_alert`.
