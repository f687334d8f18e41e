# A second host with the same socket directory killed the first one's guests

**Found by** an independent test, model-run.

**How it showed.** It removed them as orphans, and only then failed to bind its socket.

**Cause.** Only the data directory was locked.

**Fix.** The daemon locks the socket directory before it reads it. The lock is free during a graceful restart, so the file `socket-owner`
has the name of the last daemon, and another name is refused while that one's guests run.

**Cost.** One file.

**Test.** `test_a_second_host_with_the_same_socket_directory_is_refused` in `tests/fault/test_host_process.py`.
