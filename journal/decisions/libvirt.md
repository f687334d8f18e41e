# Running under libvirt

**Problem.** Most operators run QEMU under libvirt, whose migration has no hook at the switchover. The abort promise needs
two things there: the destination must not run before the disks have moved, and the source must be able to resume at a deadline.

Each route was prototyped against Debian's libvirt 9.0.0, with two private `libvirtd` processes and the test guest on one
`qemu-nbd` export. Each figure is from one run on a heavily loaded machine.

| Route | Experiment | Result |
|---|---|---|
| Lock manager plugin | Its `acquire` fails on the destination. | The source resumed, 2.1 s after its stop. |
| | Its `acquire` hangs for 5 s, and `virsh domjobabort` runs after 250 ms. | The abort reported success and had no effect. `virsh resume` on the source blocked. The guest was paused for 5.1 s, then ran on the destination. |
| `virsh migrate`, watched by a second monitor | The monitor sends `migrate_cancel` 50 ms after `pre-switchover`. | libvirt had continued after 9 ms and QEMU had completed after 30 ms. The cancel was accepted and had no effect. |
| Our driver calls `virsh migrate --suspend` | Resume the destination only after the disks have moved. | libvirt had already destroyed the source, so nothing was left to abort to. |
| Our driver calls `virsh create --paused`, and migrates through a second monitor | Hold `pre-switchover` for 1 s, continue, and start the destination. | libvirt tracked both run states and interfered with nothing. It removed the source's domain when its process was killed. Chosen. |

The chosen route shares all migration code with the QEMU driver and passes the same kinds of abort tests. Preparing a
destination took 570 to 770 ms instead of 110 to 200 ms, outside the pause. Five pauses took 22 to 31 ms, against 25 to 37 ms
without libvirt. Its cost is that tools which call libvirt's migration API cannot move these VMs.

Wrong guesses:
- We expected that a lock plugin could not be built outside libvirt's tree. One with its own declaration of the private
  `virLockDriver` structure loaded at once. It fails on the deadline, not on the build.
- libvirt rounds RAM up to 1 MiB (262,152 KiB became 257 MiB), which removes the workaround for QEMU 7.2's missed dirty pages
  under emulation. The driver passes a second memory backend in that case.

## Stock `virsh migrate`

**Problem.** Cloud platforms call libvirt's migration API, which the first route excluded.

| Option | Outcome |
|---|---|
| `dbus-vmstate`: `Save` releases, `Load` acquires | A prototype with a mock daemon worked, and added 12 ms to the median pause. Not built: it needs a bus for each VM and an emulator wrapper, and it leaves the time after `Load` to a watchdog. Nothing stops libvirt from resuming the source after a lost reply. |
| A proxy between libvirt and QEMU's monitor | Not built. libvirt treats a lost monitor as a crash, so the proxy would have to outlive `handoff-host`, and it cannot be added to a running domain. |
| libvirt's hooks for the admission, and a qcow2 node whose reads wait | Chosen. With plain QEMU 7.2 and 10.0, `cont` blocked on both sides until the NBD server answered. The node can be hot-added, and the handoff's protocol gains one request. |

The destination commits only when libvirt's `cont` has reached the gate. Committing when the state has loaded would shorten the pause, but until
its Finish step libvirt kills that QEMU after any lost connection. `specs/external.pml` finds that loss of the guest.

Failures and wrong guesses:
- **Failing the gate's read vetoes only once.** QEMU drops the node's driver, and a second `cont` ran the guest. So reads wait, and
  `reconnect-delay` covers a dead daemon.
- **QEMU 10 waits for all disk requests when it adds a block node.** Added before the admission, the gate froze QEMU for a whole storage outage.
- **Each command took 6.5 s instead of 1.5 s on QEMU 10.** The source flushed its removed exports at exit, until our timeout killed it. It is now
  killed at its `SHUTDOWN` event.
- **`migrate_cancel` after a frozen QEMU 7.2 had thawed was followed by its exit** in 1 of 9 runs, probably through the known resume with inactive
  disks. The abort now uses `yank`, and lets the final pass fail.
- **`virsh` never returned** when the guest resumed at the deadline while the source's libvirtd was frozen. The backtrace ended in
  `qemuDomainObjWait` with the migration cancelled; we infer that it waits for a stop that it has already seen. A second, short stop ends the job.
- **We first supported `--suspend` and paused domains**, by taking libvirt's reset of the migration capabilities as its consent. libvirt then ends
  the source without waiting, and a storage stall of 1 s lost the guest in 2 of 2 runs. They were refused until [the gate could hold them](external-management.md#paused-domains).
- **An old definition on the destination** became the domain's own without `--persistent`, and a later restart booted an outdated disk. It is
  now replaced first. Removing it instead left a domain that went there and back without any definition.
