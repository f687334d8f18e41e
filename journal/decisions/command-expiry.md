# Commands that take effect after their failure

[Pending commands and generations](command-outcomes.md) have replaced this design.

**Problem.** A takeover waited in the socket of a frozen host. The controller reported a failure, and the takeover later displaced the
healthy owner, which lost acknowledged writes. A delayed close, migration or power button is the same fault.

| Option | Outcome |
|---|---|
| Ask the host for its status before each command | Not built: it covers a host that is already frozen, but not one that freezes next, or a delay in the network. |
| After a failure, raise the owner's epoch | Not built: it covers only takeovers, and needs storage. |
| One deadline for the whole command | Not built: a takeover needs about 15 s, for which a failed host would delay every restart. |
| A deadline for the start, on the host's own clock, which controller leases extend | Chosen. It ends when the host is marked as down, so that failure is reported no later than before. |

The host checks the deadline immediately before the fence, and does not rely on a timer: after a freeze, the acquisition's own timers
can run first.
