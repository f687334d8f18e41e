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
check for as long as it runs.

## Second round: a quarantine without a new ID

### Problem

A quarantine retired the whole server ID, so two of them ended a log for good, even if only the identity files were lost. A copy of a
directory made the *original* look rolled back. And witnesses lag by up to 1 s, or 6 s across a crash, so a short rollback lost
flushed writes whenever the other server with those writes was slow to start.

### Options

1. **An ID for each shard.** It limits the damage, but still needs a full copy and twice the space after a rollback, and changes every
   membership and the placement.
2. **Let a peer or the controller that stayed up vouch.** Wrong: its counter is up to 1 s old, and a snapshot, three writes and a kill
   fit into 10 ms. Only a witness that sees every acknowledgement can vouch: the log's owner, or memory on the same machine.
3. **No restarted replica votes until all members have answered.** Safe, but one dead server and one crashed process would stop every
   guest for 10 minutes. The owner's append and the boot record keep those cases running.
4. **A boot record that quarantines on a mismatch.** A cold backup of a whole cluster, restored on the same machine, would then
   quarantine everything. It only withholds its confirmation.
5. **A generation field in every witness.** Putting it in the counter's high bits lets hosts, peers and controllers of version 1,
   which keep the highest counter, work unchanged.
6. **Reinstate from the peers without a membership change.** A leader can hold the lost acknowledgement of a record that no peer has
   yet, and commit it later with one more. The model's guard `skipped_number` shows this.
7. **Name the start from the reply to the new membership.** This was the first implementation, and the model refuted it: the peers
   reply, a host commits with the replica, the replica is rolled back, and then replies. The start must be from before the new number.
8. **Replace a damaged engine at once.** Two servers with an unmounted or unreadable shard would then both discard intact data. The
   controller allows it when the logs do not need the shard.
9. **Refuse a second daemon because the first has reported recently.** That also refuses a wiped server for 5 s at each replacement,
   and cannot tell a copy with the same address. The controller asks the recorded address who is there.

### Decision

Trust is a property of a replica, and the server keeps its ID. `docs/concepts/quarantine.md` has the rules.

## Third round: a late witness

### Problem

`fault_simulation --seed 74000124` made no progress at `b886444` and `de2e104`. After an unwitnessed rollback, both hosts were up while the
replicas were reinstated, but had sent no request. Another server was wiped. The shard was quarantined just as a host first used storage,
which left each log with one trusted replica. A host presented a witness only in a request, so an idle one could withhold it indefinitely.

### Options

Options 1 to 3 were decided by counterexample, and not built.

1. **Exempt the replicas that were reinstated after the witnessed start.** This was the first proposal, and it is unsafe. Two servers are
   rolled back past a write that only they had, and are reinstated from each other and the third. The owner's late witnesses prove both
   rollbacks. Today the log then stops; with the exemption, it would answer without the write. The same holds for a reinstatement
   beside a lost member. `specs/rollback.pml` has one rollback and no lost member, so it would not have shown either.
2. **Exempt only those that were reinstated from two confirmed peers.** It does not cover the seed, in which every server lost power.
3. **Reinstate only after every host has answered.** One dead host would block the recovery from every power loss.
4. **Deliver the witness early.** The host has no address for a server that it does not use, so it reports to the controller, which
   already sends witnesses to each server every second. A counter that still rises is not reported, because requests carry it.

### Decision

Option 4. It changes no rule of trust: a shard applies the same check to the same witness, only earlier, so the model is unchanged.
Both cases of `HostWitnessTest` fail without the report, with `storage-2: LOG_STATUS_QUARANTINED`. The seed passes, but it takes another path,
so it proves nothing.

A host that is down or cut off from the controllers is still a late witness, and a running one can be late by about 12 s. A second loss
then needs `storage recover`. That costs availability, and the alternative is the wrong answer of option 1.
