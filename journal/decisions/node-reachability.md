# A node is usable only if it answers at its address

**Problem.** A node was `up` because it reported, and a report shows only that it can open connections. With an advertised address such as
127.0.1.1, an empty host attracted every restart and left those VMs `starting`, and a server received replicas that stayed degraded without end.
Scripts: `unreachable_host_selected.py`, `unreachable_server_selected.py`.

**Options.** They were compared by reading and arithmetic; only the last was built.

| Option | Why not |
|---|---|
| Count failed commands against the node | The first VM is already stuck when the evidence arrives, and a dry run has none. |
| A probe on a new connection every 10 s | It also finds a firewall that passes only established connections, but costs 200 TLS handshakes a second at 2,000 hosts. |
| A state `unhealthy` for servers | About 30 conditions compare a server's state with `down` or `up`, and each would need a third case. |
| **A probe on the pooled connection, started by a report** | Chosen. It needs no timer, and a silent node costs nothing. |

**Hosts.** The first report of a process waits up to 250 ms for its probe, so a healthy host is never shown as `unhealthy` in between. A new leader
trusts a recorded process until two probes fail, because a failover would otherwise leave no destination until all handshakes had ended.

**Servers.** A server accepts connections only after the answer to its first report, so that report cannot wait. Instead its reports do not count
while its address is unverified or failing. It then is `down` by the ordinary timeout, and replacement and `declare-lost` apply as after a partition
from the controller, which was already safe.

**Limits.** An address that only the controller's machine reaches passes, and so does a firewall that still passes the controller's established connection.
A migration to such a host fails in its preparation and is retried elsewhere. After a failover, a server whose address drops packets was `up` for about 6 s and
received replicas. A `vm create` in that interval chose such a host, was pending, and ran on another one 5 s later.

**Names with several addresses** (`dual_stack_name.py`). The attempts ran one after another inside one timeout of 2 s, so a first address that dropped
packets hid the second for ever. The next attempt now starts after 100 ms. gRPC channels use `round_robin`, which connects to all addresses at once.
It also alternates the calls between them, so a name must denote one process. With one name for two controllers, half of the commands reached the standby and
failed or were pending; 0.2.0 found no leader unless the first address led. With one name for three etcd members, one of them frozen, commands took up to 16 s.

**A stopped daemon** (`host_power_off_hides_dead_vm.py`). The controller cannot tell a restart of the daemon from a power-off, and the guests' run
lease forbids an earlier restart, so the outage stays at 60 s. The VMs are now `unknown`, with that reason, after 5 s.

**Tests.** `ReachabilityTest`, `NameResolutionTest.AddressThatDropsPacketsDoesNotHideTheNextOne`.
