# Two copies of a VM executed after a graceful restart with an emptied socket directory

**Found by** an independent test of the host, model-run (`emptied_socket_directory_runs_two_copies.py`).

**How it showed.** The new daemon did not find the guest's `pid` file, and dropped the group. The replacement booted 4 s later, while the first
copy ran on under its lease for the restart.

**Cause.** The daemon took a failed adoption for an ended guest, and named its predecessor, which ends that lease.

**Fix.** `clean-stop` holds each guest's process ID, start time and boot ID. The daemon kills a guest that it cannot adopt before it drops the group.
If `clean-stop` is missing too, and the socket directory lacks the file `incarnation-marker`, the daemon names no predecessor, so the restart
waits for the lease. The marker alone was rejected: `cluster down` removes that directory, so every later start would have waited for 60 s.

**Limit.** An earlier release stores no process ID, so the socket directory must be kept during the upgrade.

**Tests.** `test_a_guest_whose_socket_directory_was_removed_is_killed_before_its_restart` and
`test_a_guest_without_any_record_is_not_restarted_during_its_run_lease` in `tests/fault/test_host_process.py`.
