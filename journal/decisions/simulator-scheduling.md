# Scheduling in the simulator

**Problem.** Each simulated shard has its own executor, so that a node can be frozen or given a drifting clock.
Polling all executors for work would make every event cost time linear in the node count; that was not built.

**Design.** An executor reports when its run queue becomes non-empty, and its shard then adds one event to a global
heap. A shard adds a timer event only if it is earlier than those it already has, so that cancelled request
timeouts do not accumulate in the heap. Events with equal times run in seeded random order.

**Measurement.** A ring of nodes that forward 64-byte messages; three runs of one million messages on a shared
32-core virtual machine with other load. 250 times the nodes cost 1.8 to 4.7 times as much per message.

| Nodes | Million messages per CPU second |
| --- | --- |
| 10 | 1.58; 1.92; 1.45 |
| 250 | 1.48; 1.18; 1.30 |
| 2,500 | 0.89; 0.41; 0.32 |

**Not modelled.** Computation takes no virtual time. An established connection has no keepalive or retransmission
timeout. A node's monotonic clock continues across a power loss.
