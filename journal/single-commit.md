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

## Review

- The guest resumes only after `RESUMED`, the first record of the new epoch, has committed. `StateMachine` allows serving only after `Resuming` or `Acquiring`,
  or after a drain that released nothing.
- With controllers, storage and one host upgraded, a host of version 0.1 moved a stand-in in one step, a stand-in in two steps and a QEMU guest to the new
  host, with no violation. That run predates the memory channels.
- **A defect in revocation.** Seed 6 of `NetworkOutageTest`, and none of the other first 300, restarted a VM although no host had failed. The destination
  accepted a revocation and destroyed its copy, and then the whole network failed, so its reply and its `SURRENDERED` record were lost. The source gave up
  after 3 s, later found `RESUMED`, and destroyed the other copy. Waiting forever would block the restart after a real failure of the destination. The timeout is
  now the takeover grace period, and runs only while the source reaches storage. A destination that alone stays cut off for longer still costs a restart.

## The state machine

`OwnershipGroup` had 10 states, of which `kAcquiring`, `kReleasing` and `kReleased` each meant two or three things. `StateMachine` has 13, each with one
meaning, and the handoff's ID and its revocation live in the states that use them. The transition checks found no invalid transition in 500 runs
of the fault simulation. Epochs and IDs are still plain integers.
