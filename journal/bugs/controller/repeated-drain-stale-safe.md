# A drain called a host safe to reboot that had received a VM

**Found by** an independent test of drains and rollouts, model-run.

**How it showed.** After `host uncordon` of a host that a running drain had finished, the first and the repeated `host drain` both printed
"safe to reboot", and exited with 0.

**Cause.** The verdict was stored once, and nothing withdrew it.

**Fix.** An uncordon withdraws the verdict in every running drain, and marks the host. A repetition drains the marked hosts again. The
command prints each change of a verdict.

**Rejected or failed.** Restarting every finished host would make a blocker of one that is already rebooting, because clients repeat
`StartDrain` after a failover.

**Cost.** A drain with an uncordoned host ends as `incomplete`.

**Test.** `VerdictTest.AnUncordonWithdrawsTheVerdictOfARunningDrain` and `ARepeatedDrainEmptiesAnUncordonedHostAgain`
