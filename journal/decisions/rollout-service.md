# A rollout that outlives its terminal

`SIGHUP` ended `handoff rollout`, so a closed laptop interrupted a patch night until an operator resumed it.

| Option | Result |
|---|---|
| Run rollouts in the controller | It would hold SSH keys for every host, and a failover would lose the commands' processes. A rollout may also reboot its machine. Rejected. |
| Ignore `SIGHUP` and `SIGPIPE` | Built first, and removed. Scripts that stop a rollout with `SIGHUP` no longer stopped it, and a stalled SSH connection still blocks its output. |
| `--detach`, which starts `rollout resume` in a new session | Kept, because it needs no setup. It survives neither a crash nor a reboot. |
| A template unit that runs `rollout resume NAME` | Each restart of the unit would end a pause and drain blocked hosts again. Rejected. |
| `rollout serve`, which runs the records that have `uses_service` | Chosen. It uses the same runner and lease, with one thread for each rollout. |

A service acts without an operator, which created three ways to start a rollout by surprise. Each has a test.

- It could take a rollout that an operator had stopped with Ctrl-C. It takes only those that were given to it.
- A rollout that was submitted while the service was down would begin whenever the service returned. The command now pauses it after 5 s.
- A restore of etcd would make a finished rollout unfinished. The service keeps each final record beside the commands' output, and stores it again.

There is no standby service: another machine cannot see the processes of a running command, and would fail its host after `--exec-timeout`.
