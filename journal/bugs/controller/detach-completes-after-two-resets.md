# A `disk detach` failed after two connection resets, and took effect later

**Found by** an independent test of the ownership commands, model-run.

**How it showed.** Two resets 12 s apart in a flush of 35 s failed the command. The export was removed a few seconds later.

**Cause.** The host answered only every 20 s, and the controller gave up 30 s after the last answer, while its latest request still waited on the host.

**Fix.** [No request begins a close after a wait](detach-outlives-leader.md). The host answers every 2 s, so separate resets do not add up. Before the
controller gives up, it reads a report that was collected after its last request expired.

**Cost.** That report takes 1 s more.

**Tests.** `DetachmentSurvivesResets` and `DetachmentThatOnlyReportsShowSucceeds` in `tests/simulation/controller/unanswered_command_test.cc`.
