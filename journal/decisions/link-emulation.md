# Emulating a link without distorting the pause

**Problem.** Rehearsals run many daemons over loopback, so each needs a bandwidth limit. The guest pause
is a chain of small messages sent during a flush storm. Any queueing that the emulator adds to them,
and that a fair-queueing interface would not, appears in the headline figure.

Measured with `rpc_benchmark`: 200 MiB/s, 250 µs of delay each way, 16 connections saturating the link
with 1 MiB calls, and empty calls on one more connection. The minimum round trip is 0.5 ms. Three
alternating runs on a shared, loaded machine.

| Option | Empty call p50 (ms) | p99 (ms) | Bulk (MiB/s) |
|---|---|---|---|
| One token bucket, charged per whole write | Not built: 16 MiB ahead is 80 ms (calculated) | | |
| Round robin: each transfer, at most 250 µs of link time, waits for the connection's previous one | 3.87, 3.87, 3.87 | 5.4, 6.2, 6.8 | 195, 193, 194 |
| **Chosen:** a connection waits only after it has used a whole quantum in the current round | 1.38, 0.88, 0.74 | 8.9, 3.5, 1.7 | 193, 196, 195 |

Plain round robin costs a chain of small messages one round (16 x 250 µs) per message. In the
simulator, which has no scheduling noise, the chosen option adds less than 0.1 ms to any small message.

Bulk throughput in three other runs was 39.1 to 39.4 MiB/s at a limit of 40, and 963 to 1,000 MiB/s at
1,024. The figure includes the start and end of a 1 s run.

**Errors of the model.** A message below one quantum has no serialization delay, and an idle link allows
a 2 ms burst, which compensates for late timers. All shards share one mutex per direction, so the option
is for rehearsals only.
