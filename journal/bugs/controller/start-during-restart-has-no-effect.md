# `vm start` succeeded and left the VM stopped

**Found by** a review in an independent test of the operator's commands, model-run, and confirmed in a simulation. There is no script.

**How it showed.** A guest powered itself off while its host's daemon restarted. `vm start` succeeded, and the VM was `stopped` when the daemon had returned.

**Cause.** Without an answer from a host that was not down, the command assumed that the recorded guest still ran.

**Fix.** The command fails unless that host confirms the guest.

**Cost.** A redundant `vm start` of a running VM also fails while its host restarts or does not answer.

**Test.** `VmStateTest.StartDoesNotSucceedForAGuestThatPoweredOffDuringARestart`
