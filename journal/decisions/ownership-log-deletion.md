# Deleting an ownership log

## Problem

A disk that joins or leaves a VM gets a new, empty ownership log. Only its data logs connect the epochs of the two. The
controller acquired the old group, which raised the data logs to its epoch c, and then deleted the old log. If it crashed in
between, a delayed command could win c+3 on the old log. The resumed deletion did not look again, the new log's first owner
also computed c+3, and a data log accepted the recovery fences of both, because that fence allowed an equal promise from any
holder. Two different records then had one position, and a FUA write was lost on 20 of 20 seeds.

## Options

| Option | Result |
|---|---|
| Repeat the acquisition when the deletion resumes | Necessary, so that a live owner is not displaced, but not sufficient. An election refuses a log with one deleted replica. The same race also needs no crash: a controller that stalls for one lease between the two steps is enough. The repair queue was a second, unlocked path that finished deletions. |
| Delete a replica only if its promise is still the controller's | Not built. One replica may be deleted and two promised to the delayed host, and then nobody can acquire the log or finish the deletion. |
| Commit a final `RETIRED` record first | Not built. An uncommitted one needs an exception for the controller's own election, which a deposed controller would use too, and it does nothing for a deletion that the previous release started. |
| Take the bound from the deletion itself | Chosen. A tombstone keeps its promise, and the deleted quorum intersects every quorum that elected anyone. If the highest promise exceeds the controller's epoch, it is copied to the data logs and one lease is awaited. The usual case costs nothing more. |

## Storage

The first idea was to reject every request whose holder differs from the promise. That blocks the winner of an election on the
replica that voted for the loser, and nothing would ever repair it. The second was to store one more bit, set by the
holder's first append. A response waits until changed attributes are durable, which made a slow replica's backlog urgent: a
bystander's write in `SlowReplicaTest` took 225 ms against a limit of 100 ms (simulated). The writer is therefore inferred: it is
the holder, once the promised epoch has a record. A replica that voted for the loser can copy the winner's records from a peer, so
that copy drops a holder that has not appended. The stored format is unchanged.

A promise that a membership change has copied has no holder. Rejecting fences there would strand an owner whose fence was in
flight, so it accepts one until the epoch has a record. If two hosts had one epoch during such a change, both could pass the
fence, and only the append rule would keep the second from committing.
