# Listeners after descriptor exhaustion

After one `EMFILE` from `accept4`, gRPC 1.51 never polls its listener again. The controller kept its leadership and a healthy
`/healthz`, so no standby took over. 256 idle connections under a limit of 256 showed it.

| Option | Result |
|---|---|
| Exit when gRPC logs the error | Depends on a log line, and lets any client that leaks connections cause failovers. Rejected. |
| `grpc::AddInsecureChannelFromFd` | Has no TLS. Rejected. |
| Accept on the project's `ListeningSocket`, and pass each socket to gRPC's `ExternalConnectionAcceptor` | Chosen. That loop already retries for the RPC and NBD servers. The interface is marked experimental. |

API connections could still take the descriptors that a restarted host needs for its report, so the last eighth is reserved. The
first version compared the accepted descriptor's number with the limit, and never refused one: the accepted descriptor is closed after its
duplication, so each accept reused the same low number. The test found 254 of 256 in use.

| Other listener | Behavior before | Change |
|---|---|---|
| RPC, NBD, memory channels | Retried every 50 ms | None |
| Metrics (httplib) | Retried after `EMFILE`; closed the listener after any other error, such as `ENFILE` | It binds the address again. |
| `handoff-supervisor` | Kept supervising, but polled a readable listener in a busy loop | It retries every 10 ms. |
