# A takeover that fails after its record ends the owner (open)

**Found by** a review of [the check before a takeover](takeover-beside-lagging-member-ends-owner.md), model-run, and reproduced in the simulation. It has no script.

**Symptom.** The acquiring host crashes after its ownership record has committed. The command fails, and the former owner discards its unflushed writes.

**Cause.** That record is the takeover's commit point, and the command's answer follows it.

**Why it is open.** The owner could continue only if the new holder had never served. Untouched data logs would show that, but a crash just after the first of them has started
leaves the same failure, so another commit point only moves it. Any command can take effect and lose its answer. No code was tried.

**Test.** `FailedTakeoverTest.OwnerSurvivesTakeoverThatCrashesBeforeItsDataLogsStart` is the expected failure.
