# A handoff whose destination never resumed rebooted the VM

**Found by** an independent test of the storage side, model-run.

**Symptom.** With one server down, a destination stored `RESUMED` on one replica and crashed. The source destroyed its guest and reported `completed`.

**Cause.** Once the destination's lease had ended, the source took a `RESUMED` record that it could not disprove for a committed one.

**Fix.** The source fences the replicas that it reaches and keeps its guest paused until a fenced quorum lacks the record. It remembers which replicas
lacked it at the fence, because a repair may copy it to them afterwards. It reports `completed` only if the destination has announced the commit,
which that now does at once. After 30 s, or if two replicas had the record before the fence, it reports `failed`.

Resuming because no data log has a write of the destination was rejected: a destination that is only cut off still runs its guest.

**Cost.** A pause of up to 30 s replaces the reboot, or precedes it.

**Test.** `UnconfirmedResumeTest` and `SourceInDoubtTest`. `ContendedHandoffTest.SourceInDoubtGivesUpIfTheResumeMayHaveCommitted` expected the
guess, and now expects the wait and the failure. `DestinationCrashTest` replaces a test in which the destination lost power at the instant of
its resume: the outcome is `completed` with the announcement, and `failed` without it.
