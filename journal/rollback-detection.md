# Detecting a rolled-back storage server

## Problem

A server restored from an old copy of its directory has forgotten promises and records that it acknowledged, and nothing in
that directory shows it. Others must remember its sync counter.

## Options

These were decided by counterexample, not by measurement. `QuarantineTest` has those for 1 and 2.

1. **Hosts repeat the highest counter that they saw.** A host that takes over has seen nothing, and counts the outdated vote.
   So the server also asks its peers and the controller before it serves.
2. **Compare a witness with the current counter.** Requests from other clients advance the counter past the witnessed value,
   and the evidence is gone. So a witness names the start that issued its value, and a value from an earlier start is
   compared with the counter that the server *recovered*.
3. **Send each peer the recovered counters until it has answered once**, instead of naming the start. A peer that is known
   under two addresses then looks like a new witness that has seen a higher value, and a healthy server quarantines itself.
   Peers therefore keep counters per start. The controller is a single witness, so this rule is safe for it.
4. **Refuse to serve until enough witnesses have answered.** A restart would then depend on the controller or on servers
   beyond a log's quorum, and peers that restarted too know nothing anyway.
5. **A bounded wait at the start, and peers' counters in memory only.** This was the first implementation. Two tests showed
   outdated votes: a server that restarted inside a partition, and one that was rolled back during a power loss of all servers
   with the controller down. Rejecting 4 as a whole was wrong: *one* answer costs no availability, because a replica is useless
   without a peer.
6. **Store the peers' counters in the engine.** Each save would raise the server's own counter, which its peers would then save,
   so an idle pool would sync forever. They are in a separate file.

## Decision

Hosts, peers and the controller are all witnesses. A server serves once the controller or a peer has answered, and repeats the
check for as long as it runs. `docs/storage.md` lists what remains undetected.
