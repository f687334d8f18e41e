# `HandoffMigrationFailed` missed a failure at the start of a term

**Found by** a model's reading of the alert rules, during an independent test.

**How it showed.** With `promtool`, a series whose first sample was 1 raised no alert.

**Cause.** Only the leader has the counter, and `increase` needs an earlier sample.

**Fix.** The rule also fires for a nonzero counter while the new `handoff_controller_term_duration_seconds` is below 15 minutes.
A failure after a leader's last scrape [needed another fix](alert-misses-last-failed-migration.md).

**Cost.** The rules file must be installed again.

**Test.** `test_a_failed_migration_in_the_first_sample_of_a_term_raises_an_alert`
