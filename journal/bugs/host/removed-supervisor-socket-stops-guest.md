# A guest stopped for good after a graceful restart without `supervisor.sock`

**Found by** a model's reading of the code. It has no script; a test with the real supervisor reproduced it.

**How it showed.** The adopted guest got `SIGSTOP` at the run deadline of the previous daemon, and never continued.

**Cause.** The new daemon could not connect, and started a second supervisor. The first one kept the guest, with a timer that nobody renewed.

**Fix.** A supervisor inherits an `O_PATH` descriptor of its socket file. If the file is missing, the daemon finds that descriptor in `/proc` and
connects through it, so the new registration replaces the old one.

**Cost.** While the file is missing, each registration searches `/proc`.

**Limit.** A supervisor that an earlier release started has no such descriptor. It runs until its last guest has left the host.

**Test.** `NextDaemonReplacesTheDeadlineAfterTheRemovalOfTheSocket` in `tests/unit/supervisor/supervisor_test.cc`.
