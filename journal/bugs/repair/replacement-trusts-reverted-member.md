# A move trusted a member that was reverted with its memory

**Found by** an independent test of the storage side, model-run.

**Symptom.** A new leader finished a joint membership with a reverted member and one that lagged, while the outgoing member was frozen. A flushed write was lost.

**Cause.** The controller compares the [pool times](../../decisions/declared-platform.md) in the replies of a quorum, but only the reply to a probe had them. A move reads its position from the replies to `SetMembership`.

**Fix.** Those replies have the pool times too. No other quorum of the controller reads a position from a request that is not a probe.

**Cost.** Up to 30 bytes for each of 16 clocks in each such reply.

**Test.** `VirtualServerTest.ReplacementWaitsForTheOutgoingMemberThatHasAFlushedWrite`.
