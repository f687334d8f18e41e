# After a restore, `disk detach` missed the owner, or ended that of another host

**Found by** a model's reading of [an earlier fix](restore-ignores-confirmed-command.md). It has no script; the simulation reproduced it.

**How it showed.** The disk was attached after the backup, and its host was restarting. With `--host`, or if the disk had an incoming export, the
command succeeded and the disk stayed attached. With the recorded former owner as `--host`, it ended the ownership of the other host.

**Cause.** The search for an unrecorded owner ran only for a disk without any export, and only without `--host`.

**Fix.** The command asks the given host, and storage if that host does not answer. It refuses to take a disk over for `--host` if storage names
another host.

**Cost.** These forms of the command need a storage quorum, unless the given host answers.

**Tests.** `RestoredDetachmentTest` in `tests/simulation/controller/command_outage_test.cc`.
