# A libvirt guest that powered off during a restart was booted again

**Found by** an independent test of QEMU guests, model-run.

**How it showed.** The VM was `running`, with a crash in its record.

**Cause.** libvirt ends QEMU at the power-off, and no daemon was connected to receive the event.

**Fix.** QEMU traces `qemu_system_shutdown_request` to a file in its directory. The driver reads it when the process has exited or
cannot be adopted.

**Cost.** A domain that an earlier version started has no trace until it migrates or boots again.

**Tests.** `test_an_exit_during_a_graceful_restart_keeps_its_cause`
