# Periodic stalls of storage were reported as an unreachable quorum

**Found by** a model-run review of the admission.

**How it showed.** A migration that repeated stalls delayed or refused gave the reason "a quorum of storage servers is unreachable".

**Cause.** The reason was that of the first check to fail. A server counts as silent after 20 ms, and that check preceded the one for stalls.

**Fix.** A silent quorum is called unreachable only once its pings have failed, and if it has not stalled repeatedly. Otherwise the reason names the stalls.

**Tests.** `RepeatedStallTest.ReasonNamesTheStallsAndNoOutage`, `RepeatedStallTest.RefusalNamesAnOutageThatFollowsThem`
