# Host health and automatic takeovers

## Problem

A host was `up` whenever its reports arrived. One without storage stayed the emptiest and won every placement. A crashing VM
restarted on its last host 30 times a minute. After a network outage, every lease had expired, so the controller took over the
VMs of whichever hosts reconnected last: 6 of 18 guests rebooted in one trial.

## Health

| Question | Options | Choice |
|---|---|---|
| A second health field, or a value of the node state? | With a second field, every consumer must remember to check it. | A state. Code that asks for `up` is right by default, and the few users that only need an answering host ask `is_reporting`. |
| How does an empty host show that it reaches storage? | Pinging every server needs 400,000 connections at the target size, and two bad servers would make every host unhealthy. | Three sampled servers: 6,000 pings a second for 2,000 hosts (computed). A partial cut that the sample misses shows once a disk stalls. |
| Host or server at fault? | A host notices a dead server seconds before the controller does. | Only servers that still report count, and the condition must outlast a report gap. |
| Host or VM at fault? | Counting failures for each host lets three bad VM definitions disable the fleet. | A failure counts only if the VM had run for a minute or had migrated, or if it then starts elsewhere. Such a host remains the last resort for a start, so a wrong verdict keeps no VM down. |
| Count failed migration preparations? | A partition of the source fails them on every destination. | No. They keep their 5 s backoff. |
| Restart a stalled VM elsewhere? | That discards unflushed writes for a fault that often heals. | No. It is shown as `stalled`. |

## Takeovers

A fixed grace period after the leases expire would slow the common case, one dead host, from 6 s to 16 s, and would still lose
against hosts that return one by one. A grace period after any node's return would let one flapping server block every restart.
The gate therefore asks about the VM's own quorum, and about the hosts whose reports stopped together with its host's.

The first design checked before the lease probe. That probe is the call that blocks during the outage and succeeds at its end, so
the check must follow it. It first applied only to the writer of the last ownership record, and only if that host was down. Random
outages during migrations still rebooted a guest in 5 of 300 simulated seeds. In three, the writer was a destination that had given
up, and the source was about to reacquire. In two, the handoff had completed after the controller had declared it failed, and a second
outage expired the lease of a destination that was up but not recorded. The gate now covers the writer and the recorded owner, and a
host that is not down must confirm that it lacks the VM.
