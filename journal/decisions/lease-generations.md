# Lease generations in memory

## Problem

One heartbeat renews all of a holder's leases on a shard and names no log. The holder must therefore learn of every log
that it has lost before it counts a renewal. The first design kept a durable generation per (host, server), raised by every
fence, so that a restart could not hide a fence.

## Options

1. **Durable generation.** Every displacement adds a write of shared per-host state to the fence, which is inside the guest
   pause. The engine orders writes only within a log, so the generation would need its own sync before the fence's. Entries of
   dead incarnations need durable garbage collection. And the counter alone says that something changed, not what: without a
   durable change list too, the holder has to revalidate every log anyway.
2. **Random `table_id` per entry, in memory.** A restart, an expired entry or an overflowing change list all give the same
   answer, `all_logs_changed`, and the holder revalidates each group with one empty append. The durable promise answers that.

Neither was timed; the choice follows from the count of syncs and states.

## Decision

Option 2. It needs the holder to see a *different* generation, not a higher one, and 63 random bits give that. It also holds
after a rollback of the data directory, where a durable counter would repeat an old value. The cost is one append without a
sync per group and restarted server, during which the other two replicas maintain the lease.

## What the first version got wrong

It derived a replica's lease only from its holder's last heartbeat. The lease of a group that a host had abandoned then
never expired while that host had any other group on the shard. Heartbeats now renew a replica only between an accepted
append and the next fence, reconfiguration, restart or `dropped_leases` entry.
