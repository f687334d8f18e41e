# Two copies of a VM executed after a graceful restart with an emptied socket directory

**Found by** an independent test of the host, model-run.

**How it showed.** The new daemon did not find the guest's `pid` file, and dropped the group. The replacement booted 4 s later, while the first
copy ran on under its lease for the restart.

**Cause.** The daemon took a failed adoption for an ended guest, and named its predecessor, which ends that lease.

**Fix.** At its start, the daemon searches `/proc` for processes whose `-pidfile` argument is in its socket directory or in `clean-stop`, and
kills those that it cannot adopt. For the others it opens a pidfd, so that an adoption that fails with `EMFILE` can still kill its guest.
If `clean-stop` is missing too, and the socket directory lacks the file `incarnation-marker`, the daemon names no predecessor, so the restart
waits for the lease. The marker alone was rejected: `cluster down` removes that directory, so every later start would have waited for 60 s.

So that the search cannot kill the guests of a running host, a daemon is refused while another one [uses that path](second-host-kills-guests-after-rename.md).

The search omits adopted domains. It killed a released one that `handoff` had booted, because only a file in that directory told it from an orphan.
`clean-stop` names the process of a domain with a `handoff` disk. If that file is lost too, the supervisor stops the guest at the end of its lease, and nothing kills it.

**Failed attempt.** The first fix stored the process ID in `clean-stop`, which earlier releases do not. With their programs before the stop, the
script still showed two copies, in 17 of 20 s after `3101ec1` and 19 after `656959e`. That kill also needed two free descriptors.

**Cost.** Each start reads the arguments of the processes that it may signal, and fails if it cannot.

**Tests.** `test_a_guest_whose_socket_directory_was_removed_is_killed_before_its_restart`, `test_a_guest_that_cannot_be_adopted_for_lack_of_descriptors_is_killed`,
`test_a_second_host_is_refused_after_the_removal_of_the_socket_directory` and
`test_a_guest_without_any_record_is_not_restarted_during_its_run_lease` in `tests/fault/test_host_process.py`.
