# An incoming export can appear after `disk detach` and `host delete` if its host was only paused

**Found by** a review of the documents and the journal of 0.3.0.

**How it showed.** `disk attach --incoming` waits in the socket of a paused host. `host delete` completes the detachment, and the host then resumes and creates the
export.

**Cause.** An incoming open takes no ownership, so [only its host can withdraw it](superseded-attach-creates-export.md). The controller then lists that export.

**Fix.** None yet.

**Tests.** `CommandOutcomeTest.DeletedHostThatWasOnlyPausedCreatesNoExportOfADetachedDisk` in `tests/simulation/controller/command_outcome_test.cc` is an expected
failure.
