# `vm start` booted a copy beside an unrecorded destination

**Found by** an independent test of the control plane, model-run. A migration's outcome was
lost, and the destination's daemon stopped gracefully. Both copies executed for 50 s.

**Cause.** Only an automatic restart checked the owner that storage names.

**Fix.** `OwnershipAuthority::check_takeover` checks that owner and the recorded one for every cause. A command skips only the grace
periods.

**Test.** In `run_lease_test.cc`: `StartWaitsForTheUnrecordedDestinationOfAMigration`.
