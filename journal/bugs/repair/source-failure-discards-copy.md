# One failure of a source made a rebuild start over

**Found by** a model-run test, in which rebuilds under load copied 8 to 15 times their data. It has no script; the causes were reproduced in the simulation.

**Causes.** A replacement deleted its learner once each source had failed, and a log that is being written often has only one source at the highest position. A restart of
that server thus discarded the copy. So did one slow read: the passes without credit had the 3 s timeout of a guest's request, which a saturated source exceeds.

**Fix.** After a failure, a copy that has grown is resumed for 15 s, from the members that answer then. The later passes of a transfer that is not urgent have the 20 s timeout of the first.

**Cost.** A destination that fails after it has copied something is given up 15 s later.

**Remains.** A destination that is slower than the writer still copies the overwritten range about nine times: in two transfers of four or more passes, and once as a member. If
guests saturate its device, a pass with credit advances by one page in 5 s. Both are bounded.

**Tests.** `BusyRebuildTest.LearnerKeepsItsCopyWhileItsOnlySourceRestarts` and `.PassWithoutCreditWaitsForASaturatedSource`.
