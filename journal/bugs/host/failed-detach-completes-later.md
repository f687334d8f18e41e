# A `disk detach` that failed in a storage outage completed later

**Found by** a model's reading of the code. It has no script; the simulation reproduced it.

**How it showed.** The command failed after 2 minutes, but the export was gone, and the disk was detached when storage returned.

**Cause.** The host removed the exports first, which cannot be undone, and then waited for storage.

**Fix.** For a standalone disk, the host first flushes while it serves, and reaches a quorum of every log. Until then the command has no
effect, and its error says that the disk stays attached. `--discard-unflushed` skips that step only after a full pool has refused it.

That left an outage that begins after this flush, while a client has written more. The host therefore now holds the requests and flushes the
rest before it removes the exports, and serves them again if the controller stops asking. If only the record of the detachment is missing after
15 s, the command succeeds, and the next owner recovers the logs.

**Cost.** One more flush and round trip in each detachment. Requests wait during the second flush, for up to 7 s beyond a failure.

**Tests.** `FailedDetachmentKeeps*` in `tests/simulation/controller/command_outage_test.cc`, and
`OutageDuringADetachmentLeavesTheDiskAttachedOrDetached` in `unanswered_command_test.cc`.
