# A command behind a slow detachment took effect long after its client had given up

**Found by** a model's reading of [an earlier fix](../host/detach-flushes-twice.md). It has no script; the simulation reproduced it.

**How it showed.** `disk detach` can hold a disk's lock for 55 minutes. A `disk delete` waited behind it, far beyond its client's deadline of
1 minute, and then deleted the disk.

**Cause.** The wait for a group's lock had no limit, and a call continues when its client has gone.

**Fix.** `disk delete`, `disk export` and `vm migrate` wait for at most 40 s, and `disk attach`, `disk transfer`, `vm create` and `vm start` for
3 minutes. They then fail without any effect. `disk detach`, `vm stop` and `vm delete` still wait, because they need the same flush.

The lock itself is released when the flush ends or the owner is down. Repairs, `storage recover` and layout updates do not take it.

**Cost.** Such a command must be repeated after the flush.

**Tests.** `BusyGroupTest`.
