# Zones, and the restarts after the loss of one

**Problem.** A cell has three zones, and must survive the loss of one during a wave. Hosts had no zone, so two thirds of the reads and migrations would have crossed
zones. After the loss of a rack with the leader, its VMs were down for more than 70 s. Restarts were placed one by one: 32 small VMs stranded a large one that
would have fitted, and nothing decided which VMs get the capacity if only a part fits.

## The wait

Two waits each took about 60 s, so neither change gains anything without the other.

| Wait | Options | Choice |
|---|---|---|
| A new leader assumed the 60 s lease of a graceful stop for every silent host. | Shorten that lease: not built, because a daemon's upgrade needs it. Trust the record's `is_restarting`: wrong, because a stop that aborts clears it while its lease continues, and a lossy recovery can lose it. One flag for the cluster: it needs a timer after each upgrade and recovery. | Each host's record has a bound. Its default, `unknown`, is the old assumption, so the records of 0.2.0 and of a lossy recovery need no other code. |
| One grace period for each host that had vanished, up to six | A zone needs the longest wait under that rule, and has the shortest goal. | 17.5 s for any outage of several nodes, and no restart at all while most hosts are hidden |

`specs/lease_guest.pml` has a counterexample without each of five new rules. Its first version let a new process report its predecessor's lease, which the code does not,
and the search for `restart_limit` then found no counterexample.

A single host still restarts its VMs after 6 s, so a partition of one host for 10 s reboots them. Waiting 15 s there would slow the most common failure by 11 s.
The rule for most hosts first needed three of them, so that a cluster of three would restart the VMs of two. That exception is gone, because such a cluster cannot tell
the case from a network outage either. `InDoubtSourceTest` needed a fourth host for it.

`scenarios/zone-loss.toml`, alternately with `680597bf`, which lost the same five hosts, one server, the leader and etcd's leader. Real processes on a shared machine with a load
average of 70 to 120, and an etcd lease that has since been shortened:

| Run | Before: until all VMs run | After | Longest stall of a surviving guest |
|---|---|---|---|
| 1 | 74.0 s | 26.7 s | 221 ms |
| 2 | 72.3 s | 26.7 s | 149 ms |
| 3 | 75.0 s | 24.3 s | 71 ms |

## Capacity

| Option | Outcome |
|---|---|
| Restart in the order of priority and size, without reservations | Not built: a VM whose host or storage is ready earlier takes the capacity first. |
| A second table of reservations for restarts | Not built: a drain and a restart could each keep a different host for one large VM. |
| One table, with the drains first | Chosen. Drains of equal VMs had no reservations, so restarts would have taken their room; they get them once a restart waits. |

A plain best-fit packing would scatter the VMs of rebooted hosts after a power loss, so it first tries each VM's last host, then its zone, and ignores both if that omits a VM.

## 20,000 waiting VMs

`benchmarks/measure_scale.py zone-loss` found what no small test did.

| Finding | Change |
|---|---|
| Each VM made one attempt, with two probes of storage, before it waited for its host. After 12 s, only 445 of 667 hosts had been through that. | A VM whose host's waits have not ended makes no attempt. |
| The last restarts trickled in until 58 s. Each plan sorted VMs of one size differently, so a woken VM could lose its reservation before it used it. | A stable sort, and a VM with a reservation waits for no plan. |

At 85% full, the last of about 2,450 restarts then ended after 25.2, 24.2 and, with the changes below, 24.8 s. Those runs also had `nice -n -10`, which the first lacked, so the gain of the two changes is not separated from
that. Two runs at normal priority, under a load average of 100 to 120, starved the controller: it marked surviving hosts down, and each return extended the grace period. One restarted 2,047 VMs
within 33 s, and the other none within 60 s. Both preceded the change that marks no node down while the run queue is long.

With room for all 20,010 VMs, the last restart ended after 58.7 s. The failed probe of a host expired after 5 s, so later VMs each probed it again, and the search for the least loaded host
presumably skipped hundreds of reserved ones. A probe now lasts 30 s, and above 2,048 waiting VMs each goes to its reserved host. The next run took 47.4 s, on a less loaded machine and with other
changes of the controller, whose thread was then the limit. That misses the goal of 30 s, and the cost of the second change is that hosts fill up unevenly.

## Bytes between zones

| Traffic in the scenario, as its proxies count it | Within zones | Between zones |
|---|---|---|
| Servers to hosts, acknowledgements of remote writes included | 120-124 MiB | 10-13 MiB |
| Migrations | 73-74 MiB | 0 |
| Hosts to servers, and forwarded between servers | 326-347 MiB | 583-621 MiB |

The forwarding replica first rotated, as without zones, and 31% of the written bytes stayed in a zone. With the local replica it is 36%. Both include the time in which a zone was down.

## Rebuilds

Zones as failure domains already keep a lost zone's replicas from moving to the other two. The danger is its return after `storage_down_timeout`: the first server to boot would be the
only possible replacement for all the others, and would be filled to 85%. The timeout therefore counts from the return of half of the zone.
