# A drain used up its attempts on a source that had just restarted

**Found by** the [multi-machine fault runs](../../decisions/multi-machine-faults.md), model-run, with 27 to 138 refusals each. The simulation reproduced it.

**How it showed.** Migrations were refused with "the host does not have the group" or "the group is not running here". A VM whose disks took
long to reacquire was left behind.

**Cause.** The first report of a new process made the drain start migrations from the records, before they were compared with that report.

**Fix.** After a change of the host's process, a drain moves a VM only once a report shows that the host owns it.

**Cost.** Up to one report interval after a restart.

**Tests.** `StartsNoMigrationOfAVmThatACrashHasEnded` and `UsesNoAttemptWhileARestartedSourceReacquiresItsDisks` in
`tests/simulation/controller/drain_outage_test.cc`.
