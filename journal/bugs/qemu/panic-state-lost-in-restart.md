# A panic or a reset during a graceful restart was missed

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** A guest that had panicked stayed `running`, and one that had rebooted stayed `panicked`.

**Cause.** The state came only from events, which QEMU drops while no client is connected.

**Fix.** QEMU has a second monitor, whose character device has a log file. A stopping daemon connects to it, negotiates, and passes QEMU its own end
of the connection, which therefore stays open. The next daemon replays the logged panics and resets, and ends the recording with `yank` and a new
connection. QEMU keeps no other record of `GUEST_CRASHLOADED`.

An adoption also reads each vCPU's property `crash-information`, whose error shows whether it has panicked since its last reset. That covers
processes that an earlier release started.

**Rejected.** A monitor that always logs, or one on FIFOs, would make each stop of a guest depend on the file system.

**Cost.** One more socket and file for each VM. During a restart, an event waits for the socket directory's file system. A process that an earlier
release started misses the start or the end of a crash kernel during a restart, until it migrates or boots again. A handoff that follows the
adoption at once waits for the replay.

**Tests.** `test_a_panic_and_a_reset_during_a_graceful_restart_are_reported`,
`test_a_crash_kernel_that_starts_or_ends_during_a_graceful_restart_is_reported`, `ConditionMonitorTest.APanicWithoutAnEventCountsAsOneFault`
