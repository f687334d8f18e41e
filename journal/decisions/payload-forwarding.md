# Fan-out or forwarding

Fan-out sends each dirty byte three times over the link of a draining host.

## Designs

- **The forwarder sends the append.** Not built: a storage server could then forge a host's writes.
- **The append waits at the replica for its payload.** Not built: later appends would queue behind it, and only the host
  knows how long the payload may take.
- **Stage, then append.** Built; [the protocol](../../docs/internals/protocol.md#forwarding) describes it. It costs a round trip more, and changes no
  rule of the log. A CRC would not do as the payload's name, because a forwarder can construct a collision.

## Measurements

**Simulated** (`ForwardingTest`, one seed), with all links at 200 MiB/s. Drain time in units of the time to send one copy:

| Hosts, servers | Fan-out | Forwarding |
|---|---|---|
| 1, 3 | 3.01 | 1.17 |
| 4, 12 | 2.98 | 1.30 |
| 6, 6 | 3.01 | 3.04 |
| 12, 3 | 12.02 | 13.80 |

The guess for the last row was a loss under 10%. The likely cause is that copies time out in the queues and are sent again.
When a forwarder was killed, frozen or lost power, bulk commits paused for 27, 37 and 34 ms.

Real processes with TLS, one run per value. Only the first row is from an idle machine.

| Hosts, servers, links | Fan-out: drain s; pause p99 ms | Forwarding |
|---|---|---|
| 2, 6, 100 MiB/s (`capped-links.toml`, floor 2.6 s) | 9.2; 8 | 4.4; 16 |
| 1, 3, 100 MiB/s | 14.3; 22 | 4.6; 30 |
| 3, 3, 100 MiB/s | 5.0; 33 | 4.9; 31 |
| 1, 3, uncapped | 4.7, 4.5; 21, 21 | 4.3, 4.3; 14, 13 |

Where forwarding shortened the drain most, the longest of the 8 or 16 pauses was 8 ms higher. That needs more runs.

## Decision

Drain writeback is forwarded, except for each log's last MiB. All other traffic uses fan-out, which has no extra hop and no SHA-256.
With at least as many draining hosts as servers, the servers' links are the limit and forwarding gains nothing.
