# A restore powered off a running VM

**Found by** an independent test of the control plane, model-run. The VM had once had a start that its
host never answered, and was stopped in the backup.

**Cause.** `has_unanswered_open` explained any later owner, and was never cleared. A backup from the middle of a `vm stop` had the same
effect.

**Fix.** An owner at a higher epoch clears the flag. So does the controller's own acquisition, which it now makes for every stopped VM with
the flag once the command has expired. A recorded owner explains only its own epoch.

**Rejected.** A timer, because an open that has started outlives the expiry of its command.

**Test.** In `restored_ownership_test.cc`: `UnansweredStartDoesNotStopALaterGuest` and
`RunningVmKeepsRunningWithAnyBackupOfAnEarlierCommand`.
