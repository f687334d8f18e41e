# `check-reboot` ignored a server that was about to become a member

**Found by** an independent reading of the controller, model-run, and then shown in the simulation.

**How it showed.** The check did not object, for a log, to rebooting one member together with the learner that was replacing another.

**Cause.** It counted the current membership, which the move ends at any moment.

**Fix.** A member whose successor is rebooting or unreachable does not count toward the remaining quorum.

**Cost.** Such a pair waits for the move.

**Tests.** `RebootOfAMemberAndOfTheSuccessorOfAnotherIsUnsafe` in `replica_health_test.cc`.
