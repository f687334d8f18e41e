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
