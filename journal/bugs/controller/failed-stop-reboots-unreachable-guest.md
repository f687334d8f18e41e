# A failed `vm stop` rebooted the guest if its host could not be reached

**Found by** an independent test of the ownership commands, model-run.

**How it showed.** The host powered the guest off, and was cut off from the controller during the flush. The command failed, and the VM later booted again.

**Cause.** The controller undoes a failed stop unless it has begun, and learned that only by asking the host.

**Fix.** Without an answer, the host's last report decides. If the host went silent before it could report, the record keeps the epoch of the unanswered
stop. A detachment at that epoch then counts as the stop, and a status that shows the owner clears it.

**Cost.** One field in the VM's record.

**Limit.** If the host neither reports the stop nor completes its flush, that looks like a crash, and the VM restarts.

**Tests.** `StopThat*` and `PartitionDuringAStopDoesNotRebootTheGuest` in `tests/simulation/controller/unanswered_command_test.cc`.
