# After a restore, a VM could be restarted beside its migration's source

**Found by** a seed of `fleet_simulation_test`. It was not run on real processes.

**How it showed.** All storage servers lost power during a handoff, and the source revoked the commit. etcd was then restored from before the VM had come to that host.
The controller restarted the VM elsewhere while the source executed the guest.

**Cause.** A takeover checks the recorded host and the writer of the latest ownership record, which normally are the source and the destination. The backup named a third host,
and a source that reports `SWITCHING` is not recorded as the owner.

**Fix.** A takeover also checks each host whose last report shows the VM in that state with its guest.

That left a source that never reports to the new leader: its guest executed for the rest of the previous leader's run lease, beside the replacement.
So if the latest ownership record stems from a migration that etcd lacks, and is newer than etcd's epoch, a takeover also waits for every run lease of earlier leaders.

**Failed attempt.** Waiting also after a recorded migration delayed ordinary restarts in the first minute of a term, and failed existing tests.

**Cost.** Such a VM is not restarted, or stopped by force, until `--host-restart-timeout` (60 s) after the election.

**Test.** `HiddenSourceTest` has one case for a reporting source and one for a silent one. Each fails without its part of the fix.
