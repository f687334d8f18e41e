# Adopting libvirt domains

**Problem.** A cloud's VMs exist as libvirt domains, and most cannot be rebooted to change their management. Our own VM
definition lacks UEFI, consoles and hot plug, which libvirt already has.

## Controlling a QEMU that we did not start

| Option | Outcome |
|---|---|
| An emulator wrapper that adds a monitor | Not built: it needs a reboot, and QEMU cannot add a monitor later. |
| Drain with libvirt's migration API | Not built: it needs a second, separately secured network between the hosts, and bypasses the memory channels' flow control. |
| Send QMP through libvirt's monitor, and start later processes with a second monitor | Chosen. The tunnel is a `Stream`, so the QEMU driver and its migration are unchanged. It lasts until the first migration. |

libvirt's calls have no timeout. On the runtime's worker threads, a frozen `libvirtd` would stop file I/O and the daemon's exit, so each
domain has a detached thread and a connection of its own.

## Hot plug

A disk's logs must join the VM's ownership group, and may have been promised a higher epoch than the group's. One group for each
disk would lose the atomic handoff. Adding logs to a live holder would be a new transition of the protocol. The host instead
flushes, builds a new disk set behind the same exports, and reacquires as after a graceful restart, above every log's promise. The price
is the clean cache of the VM's overlays. 100 simulated runs of repeated changes beside storage outages, restarts and takeovers had no violation.

The label of an ownership log never changes, so it names no disk of a domain. After an etcd restore, the owner's report restores the list.

## Clients of libvirt that race with us

An independent check found that libvirt's other clients could break three promises, because a poll each second was the only guard.

| Action | Effect | Fix |
|---|---|---|
| `virsh resume` on either host during a drain | Both copies ran. | Drains close the [resume gate](libvirt.md) too. |
| A pivot or a snapshot in the last second of the RAM copy | The guest continued on its old disk. | The source compares its block nodes after the stop. |
| A snapshot while the controller is unreachable, then a host crash | Another host booted the outdated disk: version 94 instead of 190. | QEMU's first job event appends an ownership record with `is_pinned`, which the controller reads before each boot. |

## Privileges

We planned to keep the user `handoff`, with `CAP_KILL`. But the kernel ignores capabilities for the signal of a kill pipe, the
variable stores have mode 0600, and write access to `qemu:///system` already equals root. So the daemon runs as root, every QEMU as
`libvirt-qemu`, and a separate package makes that an explicit choice.

## Wrong guesses

- We expected a block copy to take the error policy from its destination. The policy belongs to the device, and libvirt 9.0 has no NBD reconnect
  delay. Interrupted writes now fail with `ENOSPC`, after which QEMU's default policy repeats them, and such a guest is paused across a restart of the daemon.
- Supervising every adopted domain would have let a crash of `handoff-host` kill a guest that uses none of its disks. A domain without
  one boots nowhere else, so it is not supervised.
- The first release of a process was an unlimited deadline. That also describes guests which must die with the supervisor, so it became a message.
- A missing variable store counted as "not yet created". With `libvirtd` in another mount namespace, a restart on another host then used
  a stale store. It is now a blocker.
- Starting a domain in a test took 85 s. libvirt probed QEMU again for each request, because `/dev/kvm` was usable for its probe but
  not for the QEMU user. Without the device it takes 1.7 s.
- With AppArmor on an emulated host, libvirt needed more than the 12 s that a plain QEMU gets to prepare. A domain gets 60 s.
- We took a guest's power-off for the end of its domain. libvirt implements `virsh reboot` as a power-off followed by a reset, so only the
  exit of the process ends an adopted domain. For the same reason, a failed abort and a process that is missing after a restart ask libvirt for the cause.
- We resized whichever device named the export. An overlay names its backing image too, and `block_resize` fails on a read-only node after the
  size is recorded for good. The controller now asks libvirt for the disk's role first. Growing an overlay together with its base was not built.
- To notice `virsh start` of a stopped VM, we considered a marker in the persistent definition, which only an installed hook would enforce, and an
  automatic takeover, which a late report could turn into an unrequested boot. Instead, a stop asks the last host and is refused while the domain runs.
- We gave adopted domains `ioeventfd=off`, like other guests. QEMU 7.2 then failed an assertion at the first pivot of a block copy in 4 of 4 runs with two
  writing threads, against none in 196 pivots with `ioeventfd`. A lighter load on qcow2 files had not shown it in 177 pivots. Domains keep their setting,
  and the admission measures their queues instead.
