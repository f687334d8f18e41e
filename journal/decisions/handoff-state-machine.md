# The handoff as two single decisions

**Problem.** A handoff can be interrupted at any await by a cancel, the pause deadline, a failed background round, a VM
exit or a takeover. If each await handled each of these, the abort path would exist dozens of times, and P4 depends on
every copy.

**Options.**

1. An explicit table of states and events. It makes every pair visible, but the six phases have about twenty waits, and the
   sequence of a normal handoff disappears from the code.
2. Straight-line coroutines plus one write-once decision per side. Every step, timer and watcher runs in one task scope
   and may set the decision; the first value wins and the scope is cancelled. Only two continuations remain: commit and
   abort.

We chose 2 without building 1; this is a choice of structure and has no figures. Its cost is that the abort must be valid
after a cancellation at *any* point, which is why `abort_release` and `VirtualMachine::resume` are specified for steps that
never started or stopped halfway.

**A hole in the design, found while writing the messages.** "Every message is idempotent and names the migration ID" is
not enough. If the destination crashes after it has used e+1 and the network replays Prepare and Acquire to its next
incarnation, two processes lead one epoch. The destination now returns a random token from Prepare, and Acquire and Commit
must repeat it. A replayed Prepare creates a new token, so the rest of the replay is refused.

**Graceful restart reuses detach and attach.** Keeping the lease across a restart would need a durable holder identity,
which is the same hazard. The stopping host detaches instead, and the next one attaches normally. An attach takes the
highest promised epoch plus 3, so "no other epoch intervened" is one comparison.
