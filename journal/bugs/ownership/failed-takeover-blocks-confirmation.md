# After an unanswered takeover, the owner no longer survived a storage reboot

**Found by** an independent test of the fix for [a forgotten takeover](rollback-forgets-takeover.md), model-run.

**Symptom.** A takeover never reached its host. Much later one server was down and another rebooted, and the owner's requests waited although a controller was up.

**Cause.** A controller confirms no owner while an open is unanswered, and only a higher epoch cleared that flag.

**Fix.** While the owner reports, the controller probes the ownership log, and clears the flag if no higher epoch is promised. A takeover that has
fenced a replica ends in the owner's reacquisition, which clears it too.

**Cost.** One probe. If the reboot comes within a few seconds of the failed takeover, the owner still waits for the third server.

**Test.** `StorageRebootTest.OwnerContinuesAfterATakeoverThatNeverReachedItsHost`.
