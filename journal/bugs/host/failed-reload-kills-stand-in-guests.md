# A reload that could not bind an address removed the NBD sockets

**Found by** model-run tests of 0.3.0.

**How it showed.** With a `migration_address` that the machine lacked, the stand-in guests could not reconnect, and exited.

**Cause.** The error left the function that created a shard, whose destructor unlinked the socket and removed it from the launcher.

**Fix.** A shard exists before its other addresses are bound, and a group that cannot be reopened does not destroy it either. A failed daemon thus
exits without running any destructor, and the sockets need no second mode.

**Cost.** None.

**Tests.** The case `address` of `test_a_failed_reload_returns_to_the_previous_config_without_a_controller` in
`tests/integration/faults/test_failed_restarts.py`.
