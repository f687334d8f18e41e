# Domains whose placement belongs to a cloud manager

**Problem.** A prototype under OpenStack Nova showed that `handoff` and a manager both acted on one VM. `handoff` restarted a guest on a host while Nova
showed it off on another, and the definition left there made Nova's evacuation fail. Nova's rollback on a destination tried to unplug the disks of the guest
on the source. Nova also starts domains itself, migrates paused ones, and finishes a migration by pausing the guest.

## Who restarts

An externally managed VM has one host, the record's `preferred_host`. Only a migration or a repeated `AdoptVm` changes it, and only libvirt's hook on that host
starts the VM. The expected host of a command is compared with the same field.

| When the host is down | Outcome |
|---|---|
| Fence at the timeout, and record the VM as stopped | Not built. A partition that heals would end a guest that the manager still shows as running. |
| Fence when the manager adopts the domain elsewhere | Chosen. It has the lease checks of `vm start`, and the guest survives a partition that nobody acts on. |

libvirt reports the end of a migration before the controller has its outcome. A command that only compared the recorded host would therefore delete the VM
in the manager's cleanup of the source. It first waits for the outcome.

## A start by libvirt

Of libvirt's hooks, only `migrate` and `restore` can change the XML.

| Option | Outcome |
|---|---|
| Listen on the definition's placeholder socket | Not built. Connections would have to pass to the group's shard, export names would lose their attachment ID, and QEMU would have no second monitor, so that an abort would wait for `libvirtd`. |
| The manager calls `StartVm` instead of libvirt | The prototype. It replaces an internal of Nova, and has no paused start. |
| Keep the definition bound to its next attachment | Chosen. It costs one `AdoptVm` after each new definition, and excludes transient domains. |

Consecutive starts of one definition share an attachment ID. That is safe because libvirt starts no process of a domain while the previous one exists.
Each start still has its own instance directory, which the definition reaches through a link, so the asynchronous removal of the old one cannot hit the new process.

The hook `started` runs after libvirt has resumed the guest, so a frozen daemon would leave that guest unsupervised. The lock driver runs before the resume, and
waits for the supervision. libvirt holds the domain's lock during both, so nothing on this path may call it. That includes the query for the cause of the previous guest's end.

## Paused domains

They were [refused](libvirt.md#stock-virsh-migrate), because libvirt sends no `cont` that could wait at the resume gate, and ends the source before the commit.

| Option | Outcome |
|---|---|
| Let libvirt finish, and commit without a deadline | Not built. A crash of the source's daemon, or a partition, would lose the guest. |
| Activate the gate while QEMU loads | Not built. libvirt's return path makes the source wait for that load, and a commit before libvirt's last step is unsafe. |
| Make `query-block` wait | Chosen. libvirt's last step sends it, and it reads the bitmap directory of every qcow2 drive. |

Our first version paused the guest again directly after the commit. Of seven faults in the commit phase, on libvirt 9.0 and 11.3, six left one paused copy.
A crash of the destination's `libvirtd` lost the guest on both: at its restart, it kills an incoming domain that does not run. The guest now runs until libvirt's job has ended,
which took 11 to 45 ms in 8 migrations on a loaded machine.

## A pause during the copy

QEMU's event `STOP` is the same for a client's pause and for the switchover. The source asks for the run state, and starts the deadline at the time of the event unless
the answer is `paused`. In a switchover, the event `pre-switchover` usually comes first, and ends that wait. A guest without `ioeventfd` keeps the immediate start, because the host must
begin to reject its queued requests.

## The postcopy flag: not solved

Once the flag is set, any client can request the switch, and QEMU 10.0 refuses `migrate_cancel` after it. A migration with the flag is thus safe only if both processes lose the capability.
On the destination, the hook can remove it. On the source, libvirt sets it directly before `migrate`, with no hook in between.

Commit `92692ca3` kept 256 commands that clear it queued on the second monitor, expecting that QEMU, which serves its monitors in turns, would execute one between libvirt's.
Under libvirt 11.3, on a heavily loaded machine, 6 of 30 migrations lost that race, and failed without harm. The others paused for 28 to 96 ms. The run under 9.0 also failed that way. It was reverted, and the flag is refused.

## Rollouts

`--drain-exec` runs a command before the ordinary drain, instead of replacing it. The command's success proves nothing: the host itself still confirms that it is empty.
So the command needs none of the patch command's machinery for running only once, and no new state in the record.
