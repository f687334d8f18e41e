# A control plane for thousands of hosts

**Problem.** With 2,000 hosts, complete reports used two thirds of the idle leader's thread, and a failover took 12 s or more: 5 s for the lease, and most of the rest to load
420,000 records. The new leader then sent every layout again. [The performance page](../../docs/performance.md#the-controller) has the figures before (680597bf) and after.

**Options.** Only the chosen ones were built.

| Subject | Chosen | Rejected |
|---|---|---|
| Reports | The host compares its stable fields with the last acknowledged bytes, and names that report by term and sequence. | A hash can collide, and saves nothing more. Differences for each group need a merge on both sides, and help only the hosts of a wave. |
| Standby | It watches etcd, and uses its copy only if the hash in the `catalog` key matches. A lost event thus costs a load, and no safety. | Following the catalog's log would add a reader to its fencing rules. |
| Lease | 3 s, renewed on its own thread and connection | 2 s leaves no time for an election in etcd. |
| Waiting in a wave | Two run queues | More threads would need locks on the whole inventory. |

**What failed.**

- With one queue, the first query after a failover in a wave took 15 s, although reports were answered after 4.3 s: each step of a commit waited for the whole backlog.
- Two queues that alternated step by step were followed by a collapse in a plain wave, with hundreds of hosts down. A page of `vm list` is one long step, and a report needs several short ones. The queues now share the time.
- The next run collapsed too, with about a third of a CPU for the leader, and hosts returned at one or two a second. A listener accepted one connection for each pass of the run queue.
  It now accepts 128, and the leader postpones its timeouts while its queue is long. The benchmark's processes also got sessions of their own, and thus more CPU time.
  No later run collapsed, but the three changes were not measured separately.
- A run with 5,000 hosts exhausted the stubs' 20,000 descriptors, and shows nothing about the controller.
- A restore of etcd within a second of a move of two catalog replicas left the leader read-only, because no node's witness had the new membership. The scan found it, and now passes it on.

**The holder's fence.** `LogHolder::acquire` now also exceeds the holder's own last epoch. By reading, the catalog could not reach that case, because etcd's highest epoch covers it. It has no test.

**Open.**

- The idle profile is flat: system calls 23%, the registry 18%, witnesses 10%. The goal of 15% was missed on a busy machine, and not measured on a quiet one.
- Reports share the normal queue with the migrations. With 3,300 hosts, many expire during a wave, and renew no run lease.
- `vm list` describes every VM on the leader's thread.
- In these runs the stub servers answered no probe, so none shows a recovery after hosts have been marked down. They had no TLS, and no zones.
