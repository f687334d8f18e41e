# Detecting a dead RPC connection

**Problem.** After a partition heals, TCP may still be in a retransmission backoff of up to two
minutes, while a new connection would work at once. But replacing a healthy connection fails every
other call on it, which is most harmful in a flush storm, when calls are slow and some time out.

| Option | Result |
|---|---|
| Close on every timeout | Not built: one slow handler would fail all calls on the connection. |
| Periodic heartbeat | Not built: a timer and traffic for each of a host's hundreds of idle connections. |
| Ping after an unanswered call; close after 1 s without a received byte | Built. In the simulator it closes healthy connections in two cases, because the server cannot read the ping: behind a 4 MiB request on a 1 MiB/s link, and under server backpressure. |
| The same, plus unsolicited pongs every 250 ms in those two cases | **Chosen.** Both cases keep their connection. With the old connection stalled for two minutes and 100 ms call timeouts, calls succeed within 1.1 s (simulated). |

The third row was tested by disabling the unsolicited pongs, which fails
`TimeoutsBehindASlowTransferKeepTheConnection` and `RequestLimitAppliesBackpressureAndKeepsTheConnection`.

**Backoff.** A call that starts during the reconnect backoff waits for the next attempt instead of
failing with the previous error. Every `unavailable` then describes a current failure, and a retry loop
cannot spin without suspending. The cost is up to one backoff of latency before a caller tries another
replica, so the maximum is only 10 ms.

**Remaining cost.** A peer that drops packets gives no error, so each call to it waits for its own
timeout or the 2 s connect timeout. Callers that cannot wait must use a quorum or a second replica.
