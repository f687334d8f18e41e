# A start was reported as failed while its guest kept running

**Found by** an independent test of [the expiry of commands](stopped-clock-revives-command.md), model-run. That fix caused it.

**How it showed.** A host's wall clock stepped forward during a boot, and its daemon was restarted gracefully within a second. `vm start` failed with `not_found`, and the guest ran on.

**Cause.** After the step, the open waited for the controller's confirmation. It had checked for a stop of the daemon only before that wait.

**Fix.** It checks after the wait.

**Cost.** None.

**Test.** `DelayedCommandTest.StartBesideAClockStepAndAGracefulRestartIsReportedTruly`.
