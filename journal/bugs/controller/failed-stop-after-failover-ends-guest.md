# A `vm stop` that was reported as refused ended the guest later

**Found by** an independent test of the operator's commands, model-run.

**How it showed.** The leader changed during `vm stop` of a VM whose host was cut off. The command failed with a plain refusal, and the guest ended when the partition healed.

**Cause.** The first leader had recorded the stop, which the next one completes. The client repeated the call, and reported only the result of the repetition.

**Fix.** Once an attempt of any repeatable change has been interrupted, every failure says "may have taken effect": a refusal, a missing leader, a timeout or the last attempt. The error code is unchanged.
The stop is not undone, because the first leader's request may have reached the host.

**Tests.** `ApiClientTest.RefusalOfARepeatedChangeLeavesTheOutcomeUnknown` and `LossOfEveryLeaderLeavesOnlyTheOutcomeOfAChangeUnknown`
