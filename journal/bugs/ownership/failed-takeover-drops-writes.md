# A takeover that died after its fence ended a healthy owner

**Found by** an independent test of the storage side, model-run.

**Symptom.** The taking host crashed during its lease wait. The command failed, but the owner closed its export and lost its unflushed writes.

**Cause.** An owner gave up as soon as no quorum accepted its epoch. A promise proves only that a takeover has started.

**Fix.** On the ownership log, only a later record ends an ownership, and only if it is known as committed or is on every quorum. Until then the
owner keeps its cache and probes, and after 5 s it reacquires. The same now holds during a detach, an abort, a reacquisition and a destination's
`RESUMED` record, where a late fence also ended the ownership. A data log's rejection still ends it at once.

**Cost.** A deposed owner learns of the takeover at its record, about 3 s after its fence, and serves until its lease ends. A takeover that needs
more than 5 s from fence to record fails.

**Test.** `FailedTakeoverTest`, and the cover target `reacquisition_after_late_fence` of `specs/ownership.pml`.
`LeaseTest.IdleOwnerNoticesTakeover` expected the loss at the fence, and now expects it within 600 ms of the record.
