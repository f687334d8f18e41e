# A `disk detach` that failed in a storage outage completed later

**Found by** a model's reading of the code. It has no script; the simulation reproduced it.

**How it showed.** The command failed after 2 minutes, but the export was gone, and the disk was detached when storage returned.

**Cause.** The host removed the exports first, which cannot be undone, and then waited for storage.

**Fix.** For a standalone disk, the host first flushes while it serves, and reaches a quorum of every log. Until then the command has no
effect, and its error says that the disk stays attached. `--discard-unflushed` skips that step only after a full pool has refused it. If
storage fails after the step, the error says that the host completes the detachment by itself.

**Cost.** One more flush and round trip in each detachment.

**Tests.** `FailedDetachmentKeeps*` in `tests/simulation/controller/command_outage_test.cc`.
