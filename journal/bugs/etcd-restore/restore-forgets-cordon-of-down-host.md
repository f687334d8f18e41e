# A restore forgot the cordon of a host that was down

**Found by** a model's reading of the code. It has no script; the simulation reproduced it.

**How it showed.** A host was cordoned after the backup, while it was down. After the restore it returned uncordoned.

**Cause.** A cordon survived a restore in the host's data directory, and this host had not received it. Only etcd had it.

**Fix.** Each storage server receives the list of all cordons, once etcd has them, keeps it in its file `host-cordons`, and returns it in each
report. The controller adopts the newer versions, as it does a host's own, also for a host that the backup lacks. Other hosts do not keep the list,
because one host could then cordon another.

An adoption used to raise the version by as much as a change, so a host's old copy could hide a server's newer one. It now adds 1, and a change 2.

A first version answered `host cordon` when it had sent the list, which a crash of the controller then lost in transit.

**Cost.** Two optional fields, and one more report of each server after a change. `host cordon` waits until a server has confirmed the list, usually under 1 s for each host and at most 1.5 s. The cordon
of a drain or rollout is copied within that time too, but nothing waits for it. A server that missed an uncordon can bring the cordon back after a
restore, if it reports before that host does.

**Tests.** `CordonTest.ARestoreKeepsTheCordonOfAHostThatIsDown` and the four tests after it.
