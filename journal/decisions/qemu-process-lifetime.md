# The lifetime of a QEMU process

**Problem.** QEMU must outlive a graceful restart of `handoff-host`, but not a crash. After a crash the controller reboots the VM
elsewhere, and a surviving copy would keep its memory and answer on the network.

| Option | Outcome |
|---|---|
| `PR_SET_PDEATHSIG` | Not built: only the child can clear it, so a graceful restart would kill the guest. |
| Kill leftovers at the next start | Built, but not enough alone: a host that stays down keeps its copies. It covers a stop that detached its guests but wrote no `clean-stop` file. |
| A watchdog process for each VM | Not built: one more process that can itself be killed. A [supervisor](run-leases.md) was added later for a daemon that is frozen. |
| A pipe whose ends have `O_ASYNC`, `F_SETSIG` set to `SIGKILL`, and QEMU as owner | Chosen. The host holds both ends, and the kernel signals QEMU when it closes the first. Clearing `O_ASYNC` detaches, and a later host arms a new pipe for a process that is not its child. |

A process is found again through the lock on its PID file (`F_GETLK`), not the file's contents, so a reboot or a reused PID
cannot misdirect a signal.

## A flush that blocks the abort

QEMU flushes its disks when it stops a guest and answers no command until the reply, so stalled storage would keep even an
idle guest paused. Yanking the NBD connection was not tried, because QEMU would not reconnect. During an abort the host
instead fails pending flushes every 20 ms. QEMU then fails the migration and resumes. The host cannot tell that flush from a
guest's, so disks use `werror=stop`: QEMU repeats a guest's flush, and the guest sees no error. Reads are not interrupted,
because that would add a task to every request.

For a frozen destination, QMP's `yank` turned out to be unnecessary: the host is the other end of QEMU's migration socket, and
closing it has the same effect.

## An abort that crashed the source

On a loaded machine, `test_destination_qemu_fails_in_each_phase` once ended with a rebooted guest. The destination had died
during the final pass, and 50 ms after the abort the source QEMU failed its assertion `!(bs->open_flags & BDRV_O_INACTIVE)`.
The inferred cause is that our `migrate_cancel` arrived inside that pass, before it inactivated the disks, so QEMU resumed the
guest without activating them again. After `migrate-continue` the driver now only closes the stream, and lets the pass fail.

The driver still cancelled a migration that stayed in `pre-switchover` for 2 s, in case `migrate-continue` had been lost. A
source that was frozen for longer executed both commands in succession, and failed the same assertion. It now repeats
`migrate-continue` instead.
