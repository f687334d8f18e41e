# The owner's appends rolled a finished replacement back

**Found** in the logs of two model-run tests, and reproduced in the simulation.

**Symptom.** "rolling back a replacement ... log has changed during an import". The complete copy was deleted, and the rebuild started again.

**Cause.** Under the joint membership the new server accepts the owner's appends. Each one that it applied failed the last catch-up, from every source.

**Fix.** The controller repeats that catch-up while the server's position advances.

**Test.** `BusyRebuildTest.AppendsThatOvertakeTheLastCatchUpDoNotRollTheReplacementBack`.
