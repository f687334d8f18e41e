# A transfer completed after it was reported as failed

**Found by** an independent test of the control plane, model-run. The source was cut off from the
controller, or the leader was paused for 4 to 5 s.

**Cause.** That of [the failed migration](failed-migration-completes-later.md). A paused leader also counted its own pause as the silence of
every host.

**Fix.** As there. After a stall of its own, the leader waits for one round of reports before it marks a host as down.

**Rejected.** An abort at the destination, whose reply is the same if it has already resumed.

**Test.** In `migration_outcome_test.cc`: `SurvivesAPauseOfTheLeader`.
