# A daemon's core dump could hold tenants' data

**Found by** a model-run test of 0.3.0 that failed under load.

**How it showed.** On a loaded machine, the dump of a host's daemon had bytes of a disk; 496 were found once. The dumps of storage servers and
controllers were not restricted at all.

**Cause.** The dump omitted the heap, but not the stack of one thread and the vector registers of all, through which every copy and checksum passes.
The kernel writes the registers whatever `coredump_filter` says.

**Fix.** No daemon writes a dump. Each sets `RLIMIT_CORE` to 1, which unlike 0 also stops a `core_pattern` with a pipe, and needs no signal handler.
The handler of a fatal signal logs the return addresses, and clears the dumpable flag in case the hard limit was 0. Clearing that flag at the start
would hide `/proc/PID` from `handoff-host reload` and from the local cluster.

**Cost.** A bug report has a stack without variables. QEMU processes inherit the limit. An operator can raise it for one process.

**Tests.** `test_a_crash_of_any_daemon_logs_its_stack_and_writes_no_core_dump` in `tests/integration/faults/test_daemon_restart.py`. It replaces a
test that searched the dump for a marker, and failed now and then.
