# A recovery with the loss `none` dropped a healthy owner's unflushed writes

**Found by** an independent test of the storage side, model-run.

**Symptom.** An ownership log was recovered from a member that had missed a handoff. The owner gave up its disk, although no data log had lost anything.

**Cause.** A lost commit on any log ended the ownership.

**Fix.** An owner whose ownership log has lost its record reacquires. [Its probe of the data logs](recovery-resumes-replaced-guest.md) excludes a successor.

**Cost.** None.

**Test.** `ForcedRecoveryTest.OwnerContinuesIfOnlyItsOwnershipRecordWasLost`.
