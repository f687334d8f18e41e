# Rollouts: at most one command for each host

**Problem.** A rollout runs an arbitrary command that reboots a host. Its process and the controller can crash at any
point, and it must neither repeat the command nor run it on a host that has a disk. No option below was benchmarked; the
choices follow from failure cases.

## Scheduling

| Option | Outcome |
|---|---|
| Fixed waves with one drain each (the first record format) | One slow host stops all later waves, and one host in a foreign drain makes the controller refuse the whole wave. |
| A sliding window with one drain for each host | Chosen. Cordoning all admitted hosts before the first drain keeps VMs off the same wave. With 4 hosts, 8 VMs and a window of 2, the test sees the minimum of 12 moves. |

Blocked hosts are uncordoned and free their slot: if they stayed cordoned, a lack of capacity would spread to the whole fleet.
Two drains that split the last free capacity were both blocked, and a fleet that was 83% full patched no host. A host now
starts only if a dry run fits it together with the hosts that are draining.

## Stopping a bad patch

The first design assumed that failed hosts keeping their slot would bound the damage. That was a wrong guess: "the daemon
answers" was the only evidence, so a patch that broke QEMU reached 5 of 5 hosts, and one that crashed hosts under load
reached 6 of 6, both with exit code 0.

| Option | Outcome |
|---|---|
| Let the next host's drain load the canary, and hold only that host's command | No extra migration, but an empty next host tests nothing, and the last host is never tested. |
| Soak only the first hosts | Faster, but a patch that breaks one hardware type has no bound that can be stated. |
| Every host keeps its slot until it has run a VM for the soak time; one slot more than there are done hosts | Chosen. It costs one soak for each wave. The VM comes from a pending host where possible, which had to move anyway. |
| Fail and cordon a done host as soon as it is not up | A new leader shows every host as down for a moment, and a network outage would cordon the whole patched fleet, so that no VM could restart. |
| An `unhealthy` state that takes a slot, then a failure without a cordon | Chosen. A crash that ends before any poll sees it is caught by a counter in the controller. |

## Cordons

| Option | Outcome |
|---|---|
| An owner argument in `CordonHost` and `UncordonHost` | A suspended former runner could remove the cordon of its successor's attempt. |
| The controller derives a rollout's cordons from its record | Chosen. They change only through the record's compare-and-swap, and the runner makes two calls fewer. |

## Shared machines

Equal boot IDs identify a machine exactly, but etcd reports none. Hosts therefore report their machine's IP addresses, and the
runner matches the addresses that the other daemons advertise. The check is repeated after `executing` is stored, so of
two rollouts that race for one quorum, at least one sees the other.

`check-reboot` judged only by what the controller could reach. Idle disks make no replica lag, so no report can show a
partition between one host and one server. The check therefore has each affected host ping the remaining servers.

## Starting the command

| Option | Outcome |
|---|---|
| Store `executing`, then spawn; a successor never spawns | At most once, but an ambiguous write or a crash leaves a whole wave with unknown outcomes. |
| A successor spawns if no output file exists | A deleted log directory, or a successor on another machine, reboots hosts twice. |
| Create `X.pending`, store `executing`, and let only the process that renames the file spawn | Chosen. A lost file can only prevent a start, and a frozen former runner loses the rename, so the lease can be 5 s. |

The command runs detached under `timeout`, and a shell writes its exit code to a file. Killing it together with the runner
would interrupt package upgrades.

`timeout` stops supervising when its direct child ends, so a grandchild that ignored `SIGTERM` survived into the retry.
And a missing exit code was taken for a running command until the wall clock said otherwise.

| Option | Outcome |
|---|---|
| A file lock that the processes inherit | A program that closes inherited descriptors releases it, and it cannot name the processes to kill. |
| A stored session ID | It can be reused after the session has ended, and the runner would kill unrelated processes. |
| A supervisor that is a subreaper | It can itself be killed, so the runner needs a second way to find the processes. |
| A marker in the environment, plus the session of any marked process | Chosen. It needs only `/proc`, and survives the loss of both the runner and the supervisor. |

## Health

The first design took a new daemon incarnation as proof of the reboot. That is wrong for `upgrade && reboot` if the upgrade
restarts the daemon: the host would be uncordoned seconds before it goes down. Hosts therefore report the kernel's boot ID.
