# A control plane for thousands of hosts

**Problem.** With 2,000 hosts, complete reports used two thirds of the idle leader's thread, and a failover took 12 s or more: 5 s for the lease, and most of the rest to load
420,000 records. The new leader then sent every layout again. [The performance page](../earlier-figures.md#the-controller) has the figures of `1c620f15` on a machine that ran nothing else.

**Options.** Only the chosen ones were built.

| Subject | Chosen | Rejected |
|---|---|---|
| Reports | The host compares its stable fields with the last acknowledged bytes, and names that report by term and sequence. | A hash can collide, and saves nothing more. Differences for each group need a merge on both sides, and help only the hosts of a wave. |
| Standby | It watches etcd, and uses its copy only if the hash in the `catalog` key matches. A lost event thus costs a load, and no safety. | Following the catalog's log would add a reader to its fencing rules. |
| Lease | 3 s, renewed on its own thread and connection | 2 s leaves no time for an election in etcd. |
| Waiting in a wave | Two run queues | More threads would need locks on the whole inventory. |

**Before (680597bf, the first column of figures) and after,** on 32 cores with a load average of 55 to 135 from other programs. Bold figures miss their goal.

| | Goal | 2,000 hosts, complete reports and no loaded standby; 2 runs | 2,000 hosts; 3 runs | 3,300 hosts; 1 run |
|---|---|---|---|---|
| The leader's thread, idle | 15% at 2,000 | 67-68% | **18-21%** | 30% |
| Failover, idle | 4 s | 12-14 s | **4.1-4.6 s** | **6.1 s** |
| Failover in a wave | 4 s | 17 s; none measured in the other run | **4.4-4.9 s** | **5.8 s** |
| Hosts marked down in that wave | 0 | 858 in that other run | 0 | 0 |
| The thread's CPU time for a wave | | 8.1-10.6 s | 5.3-7.6 s | 15.8 s |
| `cluster status` in a wave, median | 0.2 s | 0.4-2.7 s | **0.4 s** | **0.4 s** |
| `vm list` in a wave, median | 1 s | 10-14 s | **1.8-2.9 s** | **3.1 s** |
| Memory of the leader and the standby | | 0.7 and 0.06 GiB | 0.7 and 0.5 GiB | 1.1 and 0.8 GiB |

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

- The idle profile is flat: system calls 23%, the registry 18%, witnesses 10%. The goal of 15% is missed without other programs too, at 16 to 26%, and so is that of the failover, at 4.1 to 4.6 s. The load was therefore not the only cause.
- Reports share the normal queue with the migrations. With 3,300 hosts, many expire during a wave, and renew no run lease.
- `vm list` describes every VM on the leader's thread.
- In these runs the stub servers answered no probe, so none shows a recovery after hosts have been marked down. They had no TLS, and no zones.
