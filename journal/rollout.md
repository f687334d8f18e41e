# Rollouts: at most one command for each host

**Problem.** A rollout runs an arbitrary command that reboots a host. Its process and the controller can crash at any
point, and it must neither repeat the command nor run it on a host that has a disk. No option below was benchmarked; the
choices follow from failure cases.

## Scheduling

| Option | Outcome |
|---|---|
| Fixed waves with one drain each (the first record format) | One slow host stops all later waves, and one host in a foreign drain makes the controller refuse the whole wave. |
| A sliding window with one drain for each host | Chosen. Cordoning all admitted hosts before the first drain keeps VMs off the same wave. With 4 hosts, 8 VMs and a window of 2, the test sees the minimum of 12 moves. |

Failed hosts keep their slot, so a bad patch takes down at most one wave, with no separate failure threshold. Blocked hosts
are uncordoned and free their slot: if they stayed cordoned, a lack of capacity would spread to the whole fleet.

## Starting the command

| Option | Outcome |
|---|---|
| Store `executing`, then spawn; a successor never spawns | At most once, but an ambiguous write or a crash leaves a whole wave with unknown outcomes. |
| A successor spawns if no output file exists | A deleted log directory, or a successor on another machine, reboots hosts twice. |
| Create `X.pending`, store `executing`, and let only the process that renames the file spawn | Chosen. A lost file can only prevent a start, and a frozen former runner loses the rename, so the lease can be 5 s. |

The command runs detached under `timeout`, and a shell writes its exit code to a file. Killing it together with the runner
would interrupt package upgrades.

## Health

The first design took a new daemon incarnation as proof of the reboot. That is wrong for `upgrade && reboot` if the upgrade
restarts the daemon: the host would be uncordoned seconds before it goes down. Hosts therefore report the kernel's boot ID.
