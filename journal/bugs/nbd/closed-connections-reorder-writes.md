# Two connections that closed while the host was paused applied their writes in the wrong order

**Found by** an independent test of the NBD server, model-run.

**How it showed.** With `handoff-host` paused, one connection wrote and closed, and 50 ms later another wrote the same sector
and closed. The first write won.

**Cause.** The server used the age of the connections, and polling a socket cannot show when it closed.

**Fix.** Every NBD socket is registered for `EPOLLRDHUP` in one epoll instance for each shard. The kernel appends a socket to
that instance's ready list in the closing process's system call, so the list has the order of the closes. A write that was
sent after another connection's close belongs to a connection that closes later, so that order is sufficient.

**Cost.** One descriptor for each shard that has NBD connections.

**Tests.** `SocketStreamTest.CloseIndexesFollowTheOrderOfUnobservedCloses`,
`NbdServerTest.WritesOfClosedConnectionsEndInTheOrderOfTheCloses`
