# One durable commit for every VM

## Problem

[The one-step handoff](one-step-handoff.md) served only guests without RAM. A QEMU guest paid for two requests and two commits, and the
first commit waited for the slowest of four logs' quorums. On 93 machines, two steps paused for 41 / 122 ms (p50 / p99) and one step for
24 / 79 ms. A probe that performs only the physics of two steps took 27 to 47 ms at p99 before any wave, against a goal of 40 ms.

## Options

| Option | Result |
|---|---|
| Overlap the first step with the last RAM pass (version 0.1) | It hides that step only if the pass takes longer, and keeps a second protocol path. |
| Commit `RESUMED` while the state loads | Not built. A destination that died during the load would have a committed record and no guest, so the VM would restart. |
| **Send the release and the consent behind the last byte of RAM, and commit after the load** | Built (61b20d7). The source is in doubt during the load, but a destination that dies then has written nothing, so the source reacquires without a lease wait. |

The consent must follow the last byte, because until then QEMU resumes the guest by itself if its stream fails. `specs/ownership.pml` has that rule as the
guard `commit_after_last_byte`.

## Gain

12 sources, 12 destinations and 4 servers on separate machines, 768 stand-in VMs without RAM, one run each: 32 / 82 / 208 ms (p50 / p99 / max) at
3101ec1, and 10.3 / 30 / 43 ms at 128cb2c. The second also has a new device model, and its probe was faster (6.0 / 18.9 against 8.2 / 42.6 ms), so this
overstates the change's own gain.

## Cost

The destination has the source's consent as soon as it has the guest's state. A source that then loses both storage and the destination's answer cannot know
whether `RESUMED` has committed. It is in doubt, and its guest stays paused until it reaches one of the two, even if the destination never wrote anything. With two steps, the same fault
before the answer to the first step was an abort, and the guest ran again at once under the retained lease. The window in which a fault has that effect grows
from the commit of one record to the load of the guest's state plus that commit. A fault before the commit request is sent still aborts.

This showed when 1200ce2 was patched to commit in one step: of its 1,578 fleet and controller simulations, both `AbortWithoutStorageTest`s failed for this reason.
The cost is accepted, because it needs two faults during one pause and loses no data, while the second commit lengthens every pause.
`RetainedLeaseTest.DoesNotApplyToASourceInDoubt` checks that such a source does not serve.

A source and a takeover still understand `PREPARED`, which a destination of version 0.2.0 can write. The simulations write it with `TwoStepDestination`.

## Review

- The guest resumes only after `RESUMED`, the first record of the new epoch, has committed. `StateMachine` allows serving only after `Resuming`, `Acquiring` or `Recommitting`,
  or after a drain that released nothing.
- With controllers, storage and one host upgraded, a host of version 0.1 moved a stand-in in one step, a stand-in in two steps and a QEMU guest to the new
  host, with no violation. That run predates the memory channels.
- **A defect in revocation.** Seed 6 of `NetworkOutageTest`, and none of the other first 300, restarted a VM although no host had failed. The destination
  accepted a revocation and destroyed its copy, and then the whole network failed, so its reply and its `SURRENDERED` record were lost. The source gave up
  after 3 s, later found `RESUMED`, and destroyed the other copy. Waiting forever would block the restart after a real failure of the destination. The timeout is
  now the takeover grace period, and runs only while the source reaches storage. A destination that alone stays cut off for longer still costs a restart.

## The state machine

`OwnershipGroup` had 10 states, of which `kAcquiring`, `kReleasing` and `kReleased` each meant two or three things. `StateMachine` has 14, each with one
meaning. Version 0.2.0 qualified its states with further fields, which are now data of the states that use them:

| Fields in 0.2.0 | Now |
|---|---|
| `is_handoff_undecided_` and `is_commit_revoked_` of a source, `fenced_replicas_` | `OutgoingHandoff`, in `Released` and `Reacquiring`. Starting an epoch with an undecided handoff fails an assertion. |
| `is_handoff_undecided_` of a destination, `retained_lease_end_time_`, `reacquisition_start_time_` | `Interruption`, in `Reacquiring` and `Recommitting` |
| `has_destination_resumed_` | `Ended::kHandedOff` |

`Recommitting` is separate from `Acquiring`, although both have sent `OWNED`: only the first may have a guest, so only it survives a late fence and can
serve under a retained lease. Before those fields were ported, the transition checks found no invalid transition in 500 runs
of the fault simulation.

## Replacing a group to change its disks

A resize or a hot plug replaces the group, and reacquires as a restarted host does. Passing only the old group's checkpoints is not enough. An added disk has
none, so its records, whose epochs can be higher than the group's, would count as a successor's, and its read floor of 0 would count as its known end, which
lets two reverted virtual servers form a quorum. A log without a checkpoint therefore gets the probed promise as its highest epoch, and no known end. That bound is part of
the next checkpoint, so a restart in the middle keeps it. `DiskChangeTest` has these cases.
