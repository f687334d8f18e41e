# A crash of the first daemon after a graceful restart ended the launcher and its guests

**Found by** model-run tests of 0.3.0.

**How it showed.** The daemon had adopted a guest and acknowledged a write, and crashed while it read its data directory. The launcher exited.

**Cause.** The launcher exited unless a daemon had completed its start, which ends after the adoption.

**Fix.** The daemon tells the launcher before it adopts anything, and the launcher exits only until then.

**Cost.** A field of the launcher's shared memory.

**Tests.** `test_the_first_daemon_may_crash_as_soon_as_it_serves` in `tests/integration/faults/test_failed_restarts.py`.
