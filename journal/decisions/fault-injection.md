# Injecting network faults between real processes

## Problem

Scenarios need faults between single pairs of nodes, in one direction, without root and with TLS on. The stale-writer
scenario also needs bytes that outlive their sender and reach a server that has restarted.

## Options

Only the last one was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Network namespaces with netem and nftables | Needs root, and cannot replay to a restarted server. |
| A rules file that the daemons' link emulation reads | Puts fault code in production daemons. Held bytes die with the sender, which is the interesting case. |
| One TCP proxy per pair | A node advertises one address to everyone. |
| One TCP proxy per node, finding the client by its port | Needs a search of every process's descriptors for each connection. |
| **One Unix-socket proxy per node** | Chosen. Daemons already accept `unix:` addresses, and `SO_PEERCRED` names the client in one call. |

The cost is one more hop through one thread, so the proxies exist only in scenarios with a network fault, and the result
says so.

## What a delivery needs

- A replay must start at a frame boundary. Without TLS the proxy therefore forwards whole frames, and keeps the connection's
  preamble. With TLS a replay is impossible, which is why `stale-writer.toml` turns it off.
- A server that cannot write a reply closes the connection and drops its unread requests. After delivering for a dead
  sender, the proxy keeps reading replies for 2 s.
- The total of stale-epoch rejections proves nothing: a run of `demo.toml` with 28 clean
  migrations had 82. The scenario therefore expects rejections in the 2 s after the delivery, and in its second half
  the former owner is dead by then. One run had 21 in each half, for 232 KiB and 341 KiB of delayed requests.

## Catching a phase

Release, acquire and commit take a few milliseconds each, so polling cannot hit them. The source holds on entering the phase,
and the benchmark fires only while it can prove that half of the hold remains: a migration started after the last listing
that did not have it, and its earlier phases' durations are known. On a slow machine the fault waits for another migration
instead of firing in the wrong phase.
