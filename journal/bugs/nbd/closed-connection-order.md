# A closed connection's write replaced a later, acknowledged request

**Found by** an independent test of the NBD server, model-run.

**How it showed.** A newer connection closed with a write pending. An older one then sent a FUA request and closed too. When
a third client connected, that request was answered at once, and the earlier write overwrote it.

**Cause.** Closed sessions were ordered by the age of their connections.

**Fix.** They are ordered by their closes, as [the kernel recorded them](closed-connections-reorder-writes.md).

**Cost.** None.

**Tests.** `NbdServerTest.WritesOfClosedConnectionsEndInTheOrderOfTheCloses`
