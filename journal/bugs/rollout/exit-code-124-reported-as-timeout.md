# A command that exited with 124 was reported as timed out

**Found by** a model's reading of the code, during an independent test of drains and rollouts.

**How it showed.** `exit 124` failed its host at once with "timed out after 1h".

**Cause.** `timeout` uses that code itself, and also passes it on from the command.

**Fix.** A shell between `timeout` and the command records whether the command ended without a `SIGTERM`. Such a command is
reported with its exit code, and its daemons are left alone. A first attempt compared the elapsed time with the timeout, and missed a
`timeout` that `SIGALRM` ends early.

**Cost.** One more process for each command.

**Test.** `TransitionsTest.ExitCode124IsNotATimeout`
