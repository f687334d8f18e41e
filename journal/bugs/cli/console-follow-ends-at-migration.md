# `vm console --follow` failed at some migrations

**Found by** an independent test, model-run.

**How it showed.** In about 7% of the migrations, a follower exited with "the host does not have the group" or a timeout. A graceful restart of
the host ended it too.

**Cause.** The controller asked the recorded host once, and the source drops the group before the destination is recorded. The host never
answered a call that was in progress at that moment. From reading: a source could also answer with the final console of an earlier boot.

**Fix.** The controller repeats the read while the VM migrates or its host restarts, and accepts no final console meanwhile. A cancelled call
on a VM fails at once.

**Cost.** `vm console` waits up to 45 s for a restarting host. A longer restart still ends a follower.

**Test.** `ConsoleFollowerTest` in `tests/simulation/controller/command_outage_test.cc`.
