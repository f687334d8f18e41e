# A rollout cancelled the operator's drain

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** A rollout reached a host that `host drain` was emptying. Its end time cancelled that drain, and the VM stayed.

**Cause.** A repeated `StartDrain` returns the running drain, and the rollout cancelled it without checking its owner.

**Fix.** A rollout cancels only a drain whose request names it, and otherwise just releases the host. When the operator joins a
rollout's drain, the controller removes that name.

**Cost.** A drain that a runner of version 0.1 started names no rollout, so it needs `drain cancel`.

**Test.** `TransitionsTest.EndTimeCancelsOnlyTheRolloutsOwnDrain`, `CordonTest.DrainThatTheOperatorJoinsIsNoLongerTheRollouts`
