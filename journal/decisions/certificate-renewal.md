# Renewing certificates and logging without blocking

## Certificates

`cert init` issues every certificate on one day, so all expire together, and a renewal needed a restart of every daemon.

| Option | Result |
|---|---|
| Reload on SIGHUP | One more step for the operator, and a forgotten node looks renewed on disk. |
| Read the files at each handshake | File I/O and parsing for each of thousands of connections. |
| A thread compares the files every 2 s | Chosen. gRPC's file watcher works the same way. |

`cert renew` keeps the keys. Copying a key and a certificate is not atomic, and gRPC 1.51 does not check that they match.

Session tickets are dropped at a reload. A resumed session keeps the certificate of its first handshake, and a TLS 1.3 client finishes its
handshake before the server rejects it, so the client would have offered the expired session again for two hours.

The controller does not report etcd's expiry. It sees only the certificate of an existing connection, which stays the old one after a renewal.

## Logging

A daemon wrote its log from its event loops, so a stalled reader of stderr made a host lose its leases. `O_NONBLOCK` on stderr was
rejected: the flag is shared with other processes that have the descriptor, and it has no effect on a file. spdlog's asynchronous logger drops the
oldest lines instead. A failed check and the exit wait for the queue for at most a second. SIGKILL can lose the last lines.
