# A failed transfer completed later if its destination's daemon had restarted

**Found by** model-run tests of 0.3.0.

**How it showed.** The start of a transfer was delayed, the command failed, and the destination was drained and reloaded. The start then arrived, and
the disk moved.

**Cause.** The withdrawal and the drain's fence were only in the memory of the destination's daemon.

**Fix.** A destination refuses to prepare a handoff that was issued for another of its incarnations, as it does for the controller's own commands.

**Cost.** A migration that is issued between a restart of its destination and the first report aborts.

**Tests.** `DelayedStartMovesNoVmToADestinationThatHasRestartedSince` in `tests/simulation/fleet/repeated_restart_test.cc`.
