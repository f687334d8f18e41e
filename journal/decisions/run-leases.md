# Stopping the old copy of a VM

**Problem.** Storage fenced the disks of a frozen, partitioned or stopped host, but its guest kept running beside the replacement,
with the same MAC address. It must stop first, although a storage outage alone, or a controller outage alone, may stop no guest.

## When to stop

| Option | Outcome |
|---|---|
| Stop when the storage lease ends | Not built: every storage outage would stop every guest. |
| Stop when the controller is silent | Not built: every controller outage would. |
| The new host asks the old one's supervisor | Not built: in a partition it gets no answer. |
| Run until the later of a storage lease and a controller lease | Chosen. A takeover already needed both a timed-out host and an expired storage lease, so it waits no longer. |

The first sketch gave the controller's lease to the whole host. It needs four more rules, and `specs/lease_guest.pml` has a
counterexample without each:

- The controller excludes a group that it has begun to take over. The old host can regain storage between that decision and the fence.
- A controller's lease only extends an unbroken one, because a controller that was restored from a backup has forgotten the takeover.
- A graceful stop no longer detaches a surviving guest's disks. `DETACHED` ends the storage lease at once.
- The next daemon shortens the inherited 54 s lease, because its first report shortens the controller's timeout.

The cost is that a guest which was stopped by a double outage stays stopped until storage returns, even if the controller is back.

## How to stop

| Option | Outcome |
|---|---|
| QMP `stop` | Not built: QEMU flushes when it stops a guest, and blocks without storage. It also needs the daemon or a second monitor. |
| A thread of the daemon | Not built: it freezes and exits with the daemon. |
| One message per renewal | Not built: it wakes the supervisor several times a second per guest, and a shortened deadline needs an acknowledgement. |
| A timerfd that both processes hold, and `SIGSTOP` | Chosen. A renewal is one system call in the daemon. Only the supervisor sends signals, so a stop and a continuation cannot cross. |

The supervisor has a named socket that passes descriptors, and outlives the daemon. It can therefore also hold the cache's memory and
the NBD sockets, should the daemon come to survive a crash. The daemon's [kill pipe](qemu-process-lifetime.md) remains until then,
because a guest must not continue without its unflushed writes.
