# A panic or a reset during a graceful restart was missed

**Found by** an independent test of QEMU guests, model-run. Script: `panic_state_lost_in_restart.py`.

**How it showed.** A guest that had panicked stayed `running`, and one that had rebooted stayed `panicked`.

**Cause.** The state came only from events, which QEMU drops while no client is connected.

**Fix.** An adoption reads each vCPU's property `crash-information`, whose error shows whether it has panicked since its last reset.
A new panic counts as one fault. This also works for guests that are already running. A monitor that logs to a file would have made
each stop depend on the file system.

**Cost.** QEMU keeps no record of `GUEST_CRASHLOADED`, so the start or the end of a crash kernel during a restart is still missed;
`test_the_start_of_a_crash_kernel_during_a_graceful_restart_is_reported` is an expected failure. A panic whose reboot also falls in
the restart is not counted.

**Considered for that remainder, not built.** A monitor receives events only after a negotiation, which QEMU forgets when its input
ends, so a ring buffer or a file cannot record them. A monitor on two FIFOs would make each event depend on the file system. The
supervisor could hold a second monitor's socket through the restart, which needs a change of its protocol.

**Tests.** `test_a_panic_and_a_reset_during_a_graceful_restart_are_reported`,
`ConditionMonitorTest.APanicWithoutAnEventCountsAsOneFault`
