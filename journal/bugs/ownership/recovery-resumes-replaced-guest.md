# After a recovery of its ownership log, a replaced guest resumed on a changed disk

**Found by** an independent test of the storage side, model-run.

**Symptom.** A forced recovery kept only the promise of a takeover. The former owner's daemon returned, reacquired, and continued its old guest.

**Cause.** A reacquisition trusted the ownership log alone. The same held for a host that was frozen or partitioned, and for a source in doubt
whose destination's `RESUMED` record was erased. The frozen case came with [the fix for failed takeovers](failed-takeover-drops-writes.md), and a
test of that fix showed it too.

**Fix.** Every abort and reacquisition probes the data logs before it writes its record. A record of a later epoch ends it, except for the
epoch start of its own handoff's destination.

**Cost.** One more round trip for an abort, during which the guest runs and its requests wait.

**Test.** `ForcedRecoveryTest.DeposedOwnerDoesNotReacquireIfTheTakeoverRecordWasLost` and `SourceInDoubtDoesNotReacquireIfTheResumedRecordWasLost`.
