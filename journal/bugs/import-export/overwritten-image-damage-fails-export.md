# An export failed on a lost block that the clone had overwritten

**Found by** an independent test of the operator's tools, model-run.

**Symptom.** A block of a base image had no intact copy, and a clone overwrote it, as the runbook says. NBD reads succeeded, but `disk export` failed.

**Cause.** The export read the image's whole MiB if the clone lacked any part of it.

**Fix.** If that read finds corruption, the export reads only the ranges that the clone lacks.

**Cost.** One read for each such range, in a MiB with damage.

**Test.** `VolumeTest.ExportNeedsNoSectorOfTheBaseImageThatTheCloneHasOverwritten`.
