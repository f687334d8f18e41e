# A failed `vm stop` rebooted the guest later

**Found by** an independent test, model-run.

**How it showed.** After a graceful restart in a storage outage, the VM was `running`. `vm stop` failed, and the guest was rebooted when
storage returned.

**Cause.** A group that was reacquiring its disks reported no stall, and acted on a close only afterwards. The controller concluded that the
stop had not begun.

**Fix.** Such a group reports its stall. A close ends its guest at once, reports CLOSING, and detaches when storage returns, as it does
without a restart.

**Cost.** None.

**Test.** `RestartInOutageTest` in `tests/simulation/fleet/graceful_stop_test.cc`.
