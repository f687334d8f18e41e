# A graceful host restart stalled reads beside a full server

**Found by** a model-run reading of the fix in [discard-hangs-on-full-server.md](../cache/discard-hangs-on-full-server.md), and reproduced in the simulation.

**How it showed.** One server was down, and another was full and lacked committed records. The owner served reads until its host restarted gracefully. It then served nothing.

**Cause.** The new process waited for the epoch start of each data log to commit, which the full server could not accept.

**Fix.** If the recovered log has no write after the position in the `clean-stop` file, the owner serves without that commit. Its previous process had flushed
everything, so no later recovery can add a write. New writes follow the epoch start, and wait for it.

**Cost.** None. A takeover in that state still waits, because the absent server may have a write of the crashed owner.

**Tests.** `CleanRestartTest.ReadsContinueWhileTheEpochStartCannotCommit`, and `.RecoveredWriteMustCommitBeforeAnyRead` for the limit of the rule.
