# A rollout took an unresolved name for another machine

**Found by** an independent test of rollouts, model-run.

**Symptom.** The rollout's machine could not resolve the storage servers' advertised names. It rebooted two machines of one quorum together, and guests stalled.

**Cause.** The error of the lookup was discarded.

**Fix.** No command starts while the machine of a daemon that counts towards a quorum is unknown. The host's reason names the daemon and the error.
The script waits for one command to start, so it now ends in its setup.

**Cost.** A rollout needs those names even if no daemon shares a host's machine.

**Test.** `test_no_command_starts_while_the_name_of_a_running_daemon_does_not_resolve`.
