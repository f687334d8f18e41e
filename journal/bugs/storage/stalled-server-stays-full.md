# A server whose device stalled kept reporting a full file system

**Found by** the fault simulation, model-run.

**Symptom.** Another program fills the file systems, the devices stall, and the space is freed. A write with FUA 10 s later failed with `ENOSPC` instead of waiting for the end of the stall.

**Cause.** `SegmentPool::run_maintenance` samples the free space after its file operations, which the stall blocks. The last sample stayed in effect.

**Fix.** A sample that is overdue by 2 s expires: the server no longer reports that it is full, and data waits for the next sample. A configured capacity does not expire.
Sampling beside the stalled operation was not tried, because it would have to account for that file's bytes.

**Test.** `StalledFullServerTest.WriteWaitsForTheEndOfTheStall`.
