# A rollout of a whole cell

**Problem.** A rollout was one record with 269 bytes for each finished host, limited to 1 MiB, so it failed midway beyond about 3,900 hosts. Each soaking host scanned all VMs
once a second, each admitted host planned the whole wave again, and each drain carried and ranked a list of all hosts. It covered no other machine than hosts.

## The record

| Option | Outcome |
|---|---|
| A higher limit | etcd takes 1.5 MiB, and every step would still rewrite all of it. |
| One record for each host, overwritten in place | A wave changes 200 hosts, and a transaction holds 126 records. After a failover, a runner could start a command from a partly stored change, and a writer with the old revision could then undo it. |
| Host records that carry a revision, committed by the rollout's record | Chosen. A change of one host among 5,000 writes under 8 KiB. The load erases the records above the rollout's revision, or the next change would commit them. |

The API still exchanges the whole rollout, so the runner's steps are 0.5 ms apart for each host. Differences on the wire would remove that, and were not built.

## Work for each host

These are counts from tests and from the code. The gains in CPU time were not measured one by one.

| Work | Before | Now |
|---|---|---|
| Plans to admit 100 hosts | 99 or 100 | 1, or at most 14 if only 77 fit |
| VMs listed to find one for a soak | All | Those of 16 hosts |
| VMs that the controller visits for a soak's poll | All | Those of the host |
| Rankings that a migration updates | One for each drain | One |

## Time

Simulated with `rollout_simulation`, seed 1. It drives the real runner against a model, because the simulation of every daemon needs 36 CPU minutes for one wave at this size.

| Change | Reboot and soak of 5 min each | Of 10 min each |
|---|---|---|
| The wave doubles | 4.20 h, 1.092 moves for each VM | 6.99 h, 1.144 |
| It quadruples | 3.70 h, 1.100 | 6.25 h, 1.094 |
| Hosts that lacked capacity are drained together | 3.43 h, 1.101 | 5.80 h, 1.094 |

- Doubling takes eight rounds to reach 200 hosts, and the other 1,745 take nine. Faster growth leaves both bounds of a bad patch as they were: one host, or one wave. It does reach the second
  after fewer hosts have been tested, so only a wave above 64 has it.
- The first run with 60 hosts ended with one blocked: in an evenly full fleet, the largest VMs fit nowhere until a patched host returns empty. Such a host is now deferred.
- Quadrupling gained less than the three rounds that were expected. It outruns the empty hosts, so three hosts were deferred, and each was then drained alone.
- A fifth to a quarter of the moves cross a zone, because a done host anywhere ranks above a pending one in the VM's zone.

## Other daemons

| Question | Choice |
|---|---|
| A second state machine | No. A daemon is an entry named `ROLE/NAME` without a drain, so the command runs at most once by the same means. |
| All of a zone's servers at once | Possible by quorum, but every log would lack a replica for the whole reboot. The default is one server. |
| The rule that no log is degraded | It would allow only one server at a time. It is waived while the only servers that are down are the rollout's own. |
| A machine with several daemons | One reboot, as its host if it has one. A server's entry would reboot that machine without a drain. |

## A lost zone

Stopping new machines was not enough. The zone's done hosts failed after a minute and filled every slot, and their return counted as a crash, so the operator had to skip
hundreds of hosts. Excusing every host of a lost zone is wrong too, because hosts are often named zone by zone, and a bad patch then looks the same. The outage counts as the
zone's only if it includes a node that the patch has not reached, or all hosts and servers.
