# A takeover or a detachment that was reported as failed took effect on a host that still reported

**Found by** a model's review of the documented limits. It has no script; the simulation reproduced it.

**How it showed.** The controller lost its connection to a host during the command, and could not open another. The command failed, and the host
then displaced the owner, or removed the export.

**Cause.** The answers to the host's reports extend the deadline of a command that has started, but the controller no longer waited for it.

**Fix.** While such a host reports, the controller takes the result from its reports. To end the extension instead was rejected: a takeover that
has fenced the owner cannot be undone. A close [no longer uses the extension](detach-outlives-leader.md).

**Cost.** A close on a host that reports but cannot be reached fails after 30 s instead of 5 s, and an open 2 s later than before.

**Tests.** `Takeover*` and `DetachmentThat*` in `tests/simulation/controller/unanswered_command_test.cc`.
