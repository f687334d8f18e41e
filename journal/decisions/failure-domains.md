# Failure domains

**Problem.** The default domain was the daemon's name. Six daemons on three machines left 52 of 80 logs with a majority on one
machine, and neither a relabelling nor `storage rebalance` moved any of them.

**What identifies a machine.**

| Option | Why not |
|---|---|
| `/etc/machine-id` | Cloned VMs and containers often share it, or have none. |
| Hostname | Often `localhost` or `debian` on fresh installs. |
| Boot ID | The only one that is right for containers, but it changes at each boot, so the daemons of one machine disagree during a reboot. |
| Hostname and machine ID together | Chosen. Containers with distinct hostnames on one machine still need a label. |

**Pools with fewer than three machines.** Requiring three domains would stop every local cluster, and disk creation on an
upgraded pool of two machines. A flag for local clusters would not cover daemons that are started by hand. So the controller
counts machines: with one, only labels separate servers and status warns; with two, it uses both and reports every log as
misplaced. A lost machine counts while it has replicas. Otherwise its replicas would be rebuilt beside a survivor, after which
one machine could hold the only two copies of a flushed write. Waiting keeps every write on two machines.

**Queues.** After an upgrade most logs can be misplaced. In the single repair queue of 64 slots those moves would have delayed
every catch-up and rebuild, as a rebalance already did (0 of 270 replicas rebuilt in 30 s). A priority order within one queue
does not help once all slots hold moves that take hours, so each kind of move has its own queue: 263 of 263 replicas were then
rebuilt in 14 s on a loaded machine. Ranking destinations by their incoming transfers, before their load, cut the largest share of
a rebuild among 12 servers from 132 of 135 replicas to 15 of 136.
