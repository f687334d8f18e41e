# `vm stop` failed with "Probe timed out after 1000 ms" while all servers were up

**Found by** a model-run test on a machine with a saturated device. It has no script; the simulation reproduced it with stalled devices, also
for `vm start`.

**Cause.** Both commands hold an election. If its fence is not durable within 1 s, it tries again, but a replica answers no probe until that
fence is durable, and a failed probe ended the election.

**Fix.** After the first attempt, which has shown that a quorum is up, a failed probe only uses one of the five attempts. That covers a stall of
about 10 s. A fence without a quorum of answers is also repeated up to three times with the same epoch, which needs no new sync. A single
repetition failed 3 of 20 runs with syncs of 1.1 s, because a fence also waits for the sync that is in progress.

**Cost.** An election whose servers fail between its probe and its fence reports that about 10 s later.

**Tests.** `StopWaitsForStalledDevices`, `StartWaitsForStalledDevices`, `SlowSyncTest` and `CommandsSucceedIfEverySyncTakesOverOneSecond` in `tests/simulation/controller/command_outage_test.cc`.
