# A guest's events during a graceful restart filled the log and the daemon's memory

**Found by** an independent test of recent fixes, model-run.

**How it showed.** 2,000 pvpanic events during a restart made a log of 340 MB. The next daemon used 2 GB, and its own stop took 8 s.

**Cause.** Nobody reads the connection of the [recording](panic-state-lost-in-restart.md). Once its socket was full, QEMU kept all output, and logged
all of it again at each event. The daemon parsed the whole log at every start and stop.

**Fix.** The stopping daemon waits until QEMU has answered, and then shuts down the connection's reading side. QEMU then logs each event once and
drops it. The next daemon reads only the last 256 KiB, and frees the rest. The script then saw 0.25 MB and 29 MB.

**Cost.** A graceful stop takes up to 2 s longer if a QEMU does not answer. The log of such a process can still grow quadratically, and any
log grows with the guest's events until the daemon is back.

**Test.** `test_many_events_during_a_graceful_restart_are_logged_once`
