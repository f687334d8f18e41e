# A second daemon killed a running host's guests after their socket directory was renamed

**Found by** an independent test of the host, model-run.

**How it showed.** After `mv run run.old`, a second daemon started with `--socket-dir run`, and killed the first host's healthy guests.

**Cause.** A starting daemon [kills the QEMU processes](emptied-socket-directory-runs-two-copies.md) whose arguments name its socket directory. It
recognized a running daemon of that path only by the lock of the present directory or of a removed one.

**Fix.** Each daemon holds a memfd that is named after the path, which no rename or mount changes. A starting daemon looks for it in `/proc`, and exits.

**Cost.** One descriptor.

**Limit.** A running daemon of an earlier release has no such descriptor.

**Test.** `test_a_second_host_is_refused_after_the_removal_of_the_socket_directory` in `tests/fault/test_host_process.py`.
