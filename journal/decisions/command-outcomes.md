# A command succeeds, is rejected, or is pending

**Problem.** Version 0.2.0 reported a timeout as a failure, and promised that a failed command never takes effect. That needed a deadline on the host's clock,
the wall clock and the controller's answers as evidence of a pause, an undo path for each command, and stored flags for the cases in which the undo was wrong.
About twenty entries of this journal are cases of it. One could not be fixed: a host that is paused with all its clocks
[executes a request in its socket](../bugs/host/stopped-clock-revives-command.md), whatever was reported meanwhile. The client had the same problem one level up, and could
only say "may have taken effect: check with `show`", which cannot tell "not yet" from "never".

## The outcome

| Option | Result |
|---|---|
| Confirm each request with the controller before it runs | Not built: a pause directly after the confirmation has the same effect. |
| Only a desired state in the group, and `vm wait` or `disk wait` | Not built: it says nothing about a request that has not reached the controller, nor about commands without a group, and the state may be a later command's. |
| **A stored record for each command, with an ID that the client has before it sends** | Chosen. One mechanism covers a lost answer of a host, of the catalog and of the controller. A query for an unknown ID stores a rejection, which is the only way to turn "not yet" into "never". |

The ID comes with the leader probe that precedes every call, so it costs no round trip and no write. It travels as gRPC metadata, which a controller of 0.2.0 ignores.
IDs rise, so one stored number, the highest forgotten ID, separates "never executed" from "no longer kept". The wall clock only spreads them.

A handler is repeated as a whole, after a timeout as after a failover. The reconciler still starts and stops VMs by itself, so two loops can work on one group, one at a time.
A single reconciler would remove that, and was left for later.

**Wrong guess: three outcomes are enough.** A start is pending on a silent host, and the operator stops the VM. The guest may have run meanwhile, so the start was not rejected, and
nobody saw it succeed. Refusing the stop would leave no way out while the host is dead. Such a command ends as `superseded`, and only after the later one has withdrawn its requests.

**Not everything that fails is pending.** An open that its host has answered with an error leaves no request behind, and is rejected as before. The exception is a forced takeover that has
sent its ownership record, which the host reports with another error code. A stop of a VM whose host is already down is rejected before it changes anything, because the host may be about to return
with unflushed writes.

## Delayed requests

`specs/commands.pml` has no violation in 295,742 states, and a counterexample without any one of its six guards.

| Option | Result |
|---|---|
| One generation for each command | Not built: a repetition would equal its delayed predecessor, so a host's refusal would not be final. |
| **One for each request** | Chosen. Every answer then proves that all earlier requests to that host are withdrawn. It costs a catalog write for each request; an open and a migration already had one. |
| A close also names the epoch | Not built: every way to become an owner, including the preparation of a handoff, raises the host's generation, and an epoch would refuse the close of an owner that has merely reacquired. A handoff from a host of 0.2.0 carries no generation, so this has a gap during an upgrade. |
| Hosts store their generations | Not built: a request names the host's process instead. The controller reads that name before the catalog write, so a deposed leader cannot address a later process. |

Reading the code for the model showed two more gaps. `max_owner_epoch` reached the fence only in a forced takeover, so a delayed attach could follow a later detachment. And a `DETACHED` record keeps its
owner's epoch, so a detachment beside an unanswered open needs a record of the controller.

An open that never expires can displace an owner whose storage lease lapses at any later time, while its guest runs under the controller's lease. The owner therefore gets no such lease until the
open is withdrawn, and is asked to reacquire at once. It reports the new epoch before that record has committed, so the controller reads storage before it believes it.

**Wrong guess: a takeover can stay pending for as long as its host is down.** An existing test showed the cost. The controller does not confirm an owner beside an open request, so a
healthy owner stalled when one server was dead and another rebooted. The takeover would also have ended that owner hours later. If the host cannot take the disk and the owner answers, the
owner now reacquires, and only then is the takeover rejected. The random simulation found the similar case of an attach that stayed pending on a host that had returned cordoned.

## What remains

- The argument in [the entry on unfinished takeovers](../bugs/ownership/unfinished-takeover-ends-owner.md) holds: its third requirement was the false failure, which is gone.
- A host keeps 16 bytes and a map node for each group that it has been asked about, until its process ends.

## A source in doubt

The first idea was to end the migration in the controller once storage shows a committed `RESUMED` record. That is wrong after a revoked commit, where the record exists and the source runs the guest. It also
leaves the source with its paused copy, which blocks the restart as before. The controller now only tells the source, which applies its own rule.
