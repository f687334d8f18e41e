# A new leader deleted a nearly complete learner

**Found by** an independent test of the storage side, model-run.

**How it showed.** 460 MiB were copied for a log of 240 MiB.

**Cause.** The check for space added the whole log to a server that already had most of it.

**Fix.** It subtracts the learner's live bytes.

**Cost.** One request for each learner.

**Tests.** `NewLeaderKeepsALearnerThatFillsMostOfItsServer` in `repair_order_test.cc`.
