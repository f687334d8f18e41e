# A returning server filled with data that was already deleted

**Found by** an independent test of 0.3.0, model-run.

**How it showed.** The pool was 62% live. While one server was down, a disk was deleted or trimmed, and as much was written elsewhere. After the server's
return, a third disk's writes failed with `ENOSPC` for 12 to 16 s.

**Cause.** The catch-up started at once, and a member's import could use the space down to R, beyond the level at which the server reports that it is full.
The controller's deletion had backed off for up to 30 s. A pass copied discards ahead of data only after it had run out of space.

**Fix.** The controller repeats its deletions when a server or a shard returns. A member's transfer that no quorum needs stops copying data when space
becomes short, copies its discards, gives up its permit, and waits for the shortage to end, for at most 10 s.

The first version also repeated a deletion that was just succeeding, and aborted on the erased record. `HiddenOwnershipLogTest` showed that.

| Rejected option | Reason |
|---|---|
| Only repeat the deletions | Hosts request catch-ups too, before the controller knows of the return. |
| Copy each log's discards first | One disk's discards may make room for another's data. |
| Fail the transfer instead of waiting | `storage recover` would fail on a pool that is short of space. |
| Never let such a transfer use the last space | A pool that really is that full would stay degraded. |

**Cost.** In each shortage, a lagging replica catches up as much as 10 s later. A shard grants that period once in a shortage, and the server can still
become full if no controller answers during it.

**Tests.** `ReturningServerSpaceTest` and `CatchUpSpaceTest`. `FullReplicaTest.AppliesTheDiscardsThatItMissed` expected the first catch-up to fail, and now expects it to succeed.
