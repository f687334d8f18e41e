# A migration from an earlier release reported a pause of 584 years

**Found by** an independent test of a rolling upgrade, model-run.

**Symptom.** Each networked VM that left a host of an earlier release had `pause_ms=18446744073709.55`. By the code, a guest's response delay would have wrapped that to a value that is too low.

**Cause.** Such a source sends no start time of the pause. The destination then subtracted a later clock reading from an earlier one, and stored the negative result as unsigned.

**Fix.** It reads the clock once, so its measurement is 0 and the source's counts.

**Test.** `IncomingPauseTest.IsZeroIfTheSourceSendsNoStartTime`. The simulator's clock does not advance between two readings, which hid the bug.
