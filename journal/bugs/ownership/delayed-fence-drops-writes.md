# A delayed fence of a failed takeover dropped later writes

**Found by** an independent test of the storage side, model-run.

**Symptom.** A proxy delivered a takeover's fences 6 s after the command had failed. The owner lost its disk, and a write that it had acknowledged since.

**Cause and fix.** Those of [a takeover that dies after its fence](failed-takeover-drops-writes.md).

**Cost.** A late fence still stalls the owner's I/O, from the end of its lease until it reacquires, which is about 2.5 s.

**Test.** The cases of `FailedTakeoverTest` whose names contain `LateFence`.
