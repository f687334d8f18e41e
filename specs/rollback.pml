/*
 * Server 0 returns to an earlier state, or loses its shard, while two hosts lead one log in turn and the
 * controller reinstates replicas. One server may restart, or with RESTART_LOSES_SHARD lose its shard as well.
 * No witness is assumed to answer. With IS_VIRTUAL, server 0 is reverted with its memory, and nobody notices.
 * Models src/storage/identity/shard_history.cc, src/protocol/trust.h, src/replication/repair/reinstatement.cc and
 * src/ownership/replica_confirmation.cc.
 */
#include "checks.pml"
#include "records.pml"

#define HOST_COUNT 2
#define SERVER_COUNT 3
#define ALL_SERVERS 7
#ifndef RESTART_LOSES_SHARD
#define RESTART_LOSES_SHARD 0
#endif
#ifndef IS_VIRTUAL
#define IS_VIRTUAL 0
#endif

mtype = { unconfirmed_start, all_members, owner_witness, quarantine, skipped_number, same_start, copy_promise };
mtype = { copy_records, waits_for_absent_member, confirmed_start, no_abstention };
mtype = { election_with_unconfirmed_vote, commit_with_reinstated_replica, confirmation_by_owner };
mtype = { repeated_fence, confirmation_without_controller, reported_membership, probed_membership };
mtype = { restarted_poll, virtual_vote, owner_end, reinstatement_at_owner_end };

#define CONFIRMED 0
#define UNCONFIRMED 1
#define QUARANTINED 2

/* The answers to one fence, or to one round of SetMembership. */
typedef Poll {
  byte accepted;
  byte confirmed;  /* And physical. */
  byte abstained;
  byte log
};

typedef Host {
  byte membership;
  bit is_leading;
  bit has_fenced_quorum;  /* In its first round. Only the second decides. */
  bit has_later_counter;  /* It has a stamp of server 0 from after the snapshot. */
  Poll poll               /* Once it leads: its log, and the servers that have accepted that. */
};

typedef Server {
  byte membership;
  byte promised_epoch;
  byte log;
  byte trust
};

Host hosts[HOST_COUNT];
Server servers[SERVER_COUNT];
Server snapshot;
bit has_snapshot, has_rolled_back, has_restarted, has_new_generation, has_reinstated;
bit has_started_takeover;  /* Until then, the controller knows host 0 as the owner. */
byte confirmed_starts;              /* The servers whose current start host 0 confirms. Host 1 has no successor. */
byte committed;  /* For checking only. */

/* etcd, and the controller's memory. `targets` were untrusted before the membership was stored. */
byte stored_membership;
Poll replies;
byte highest_epoch, targets;
/* Host 0 has adopted the stored membership, and told what it had committed. `replies` are newer. */
bit has_owner_end, has_confirmed_virtual_vote;
byte owner_committed, known_end;

#define self hosts[host_index]
#define server servers[server_index]
#define EPOCH (host_index + 1)
#define IS_MAJORITY(mask) (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) >= 2)
#define HAS_ALL_MEMBERS(poll) ((poll.accepted | (GUARD(no_abstention) -> 0 : poll.abstained)) == ALL_SERVERS)
#define HAS_TRUSTED_QUORUM(poll, needs_all_members) (IS_MAJORITY(poll.confirmed) || \
  (IS_MAJORITY(poll.accepted) && (HAS_ALL_MEMBERS(poll) || !needs_all_members)))
#define IS_VIRTUAL_VOTE (IS_VIRTUAL && server_index == 0 && GUARD(virtual_vote))
#define HAS_QUORUM_AT_OWNER_END (has_owner_end && IS_MAJORITY(replies.confirmed | has_confirmed_virtual_vote) && \
  (HAS_PREFIX(replies.log, known_end) || !GUARD(owner_end)) && highest_epoch == 1)
#define IS_DECIDING (self.has_fenced_quorum || !GUARD(repeated_fence))
#define CAN_VOTE (server.trust != QUARANTINED || !GUARD(quarantine))
#define PROVES_ROLLBACK (server_index == 0 && has_rolled_back && !has_new_generation && self.has_later_counter && \
                         GUARD(owner_witness))
#define CAN_DELIVER (!PROVES_ROLLBACK && self.membership >= server.membership)
#define CAN_APPEND (server.trust != UNCONFIRMED || host_index == 1 || HAS_BIT(confirmed_starts, server_index) || \
                    !GUARD(confirmed_start))
#define CAN_ROLL_BACK (has_snapshot && !has_rolled_back)
#define GET_MASK(predicate) (predicate(0) + 2 * predicate(1) + 4 * predicate(2))
#define IS_UNCONFIRMED(index) (servers[index].trust == UNCONFIRMED)
#define SHOWS_NO_SUCCESSOR(index) (servers[index].promised_epoch == 1 && servers[index].trust != QUARANTINED && \
  (servers[index].membership <= hosts[0].membership || !GUARD(probed_membership)))
#define IS_CONFIRMED_WITHOUT_SUCCESSOR(index) (SHOWS_NO_SUCCESSOR(index) && \
  (servers[index].trust == CONFIRMED || HAS_BIT(confirmed_starts, index)))
#define CONTROLLER_CONFIRMS_OWNER \
  (!has_started_takeover && (hosts[0].membership == stored_membership || !GUARD(reported_membership)))
#define PROBE_FINDS_NO_SUCCESSOR \
  (IS_MAJORITY(GET_MASK(IS_CONFIRMED_WITHOUT_SUCCESSOR)) || GET_MASK(SHOWS_NO_SUCCESSOR) == ALL_SERVERS)

inline merge_log(target, source) {
  WHEN(GET_LAST_POSITION(source) > GET_LAST_POSITION(target), target = source)
}

inline add_vote(votes) {
  votes.accepted = votes.accepted | BIT(server_index);
  WHEN(server.trust != UNCONFIRMED && !IS_VIRTUAL_VOTE, votes.confirmed = votes.confirmed | BIT(server_index));
  merge_log(votes.log, server.log)
}

inline clear_votes(votes) {
  votes.accepted = 0;
  votes.confirmed = 0;
  votes.abstained = 0
}

inline receive_stamp() {
  WHEN(!IS_VIRTUAL && server_index == 0 && has_snapshot && !has_rolled_back &&
       (server.log != snapshot.log || server.promised_epoch != snapshot.promised_epoch),
       self.has_later_counter = true)
}

/* The snapshot is of no further use, and equal states should compare equal. */
inline restore_snapshot() {
  has_rolled_back = true;
  servers[0].membership = snapshot.membership;
  servers[0].promised_epoch = snapshot.promised_epoch;
  servers[0].log = snapshot.log;
  snapshot.membership = 0;
  snapshot.promised_epoch = 0;
  snapshot.log = 0
}

inline confirm_replica() {
  server.trust = CONFIRMED;
  confirmed_starts = confirmed_starts & ~BIT(server_index)
}

inline start_again(index) {
  confirmed_starts = confirmed_starts & ~BIT(index);
  WHEN(GUARD(same_start), targets = targets & ~BIT(index))
}

inline quarantine_shard() {
  servers[0].trust = QUARANTINED;
  has_new_generation = true;
  hosts[0].has_later_counter = false;
  hosts[1].has_later_counter = false;
  start_again(0)
}

proctype deliver_requests(byte host_index; byte server_index) {
  do
  :: d_step { PROVES_ROLLBACK ->
       quarantine_shard() }
  :: d_step { !self.is_leading && CAN_DELIVER && CAN_VOTE && server.promised_epoch <= EPOCH ->
       has_started_takeover = true;
       server.promised_epoch = EPOCH;
       if
       :: IS_DECIDING -> add_vote(self.poll)
       :: else ->
          self.poll.accepted = self.poll.accepted | BIT(server_index);
          WHEN(IS_MAJORITY(self.poll.accepted), self.has_fenced_quorum = true; self.poll.accepted = 0)
       fi;
       receive_stamp() }
  :: d_step { !self.is_leading && IS_DECIDING && CAN_DELIVER && !CAN_VOTE ->
       self.poll.abstained = self.poll.abstained | BIT(server_index) }
  /* An earlier append of the owner. It confirms the replica too, so the owner's witness must come first. */
  :: d_step { self.is_leading && CAN_DELIVER && server.trust == UNCONFIRMED && server.promised_epoch == EPOCH &&
              GET_LAST_EPOCH(server.log) == EPOCH && CAN_APPEND ->
       confirm_replica() }
  /* An accepted append confirms the replica. */
  :: d_step { self.is_leading && CAN_DELIVER && CAN_VOTE && CAN_APPEND && server.promised_epoch <= EPOCH ->
       COVER(confirmation_by_owner, server.trust == UNCONFIRMED && server_index == 0);
       server.promised_epoch = EPOCH;
       merge_log(server.log, self.poll.log);
       WHEN(server.trust == UNCONFIRMED, confirm_replica());
       self.poll.accepted = self.poll.accepted | BIT(server_index);
       receive_stamp() }
  od
}

proctype run_host(byte host_index) {
  do
  :: d_step { !self.is_leading && IS_DECIDING && HAS_TRUSTED_QUORUM(self.poll, GUARD(all_members)) ->
       COVER(election_with_unconfirmed_vote, !IS_MAJORITY(self.poll.confirmed) && committed > 0);
       self.is_leading = true;
       clear_votes(self.poll);
       self.poll.log = ADD_RECORD(self.poll.log, EPOCH) }
  :: d_step { self.is_leading && IS_MAJORITY(self.poll.accepted) ->
       /* No commit is lost. */
       assert(HAS_PREFIX(self.poll.log, committed) || HAS_PREFIX(committed, self.poll.log));
       COVER(commit_with_reinstated_replica, has_reinstated && has_new_generation && self.poll.accepted == 3);
       WHEN(IS_VIRTUAL && host_index == 0, owner_committed = self.poll.log);
       committed = MAX(committed, self.poll.log) }
  /* Promises and membership numbers only rise, so a probe can be one step. */
  :: d_step { host_index == 0 && (GET_MASK(IS_UNCONFIRMED) & ~confirmed_starts) &&
              (CONTROLLER_CONFIRMS_OWNER || PROBE_FINDS_NO_SUCCESSOR) ->
       COVER(confirmation_without_controller, has_started_takeover);
       confirmed_starts = GET_MASK(IS_UNCONFIRMED) }
  /* The owner writes a second record. */
  :: d_step { HAS_SECOND_RECORD && host_index == 0 && self.poll.log == ADD_RECORD(0, 1) ->
       self.poll.accepted = 0;
       self.poll.log = ADD_RECORD(self.poll.log, EPOCH) }
  :: d_step { self.membership < stored_membership ->
       self.membership = stored_membership;
       WHEN((self.is_leading -> GUARD(skipped_number) : IS_DECIDING || GUARD(restarted_poll)), clear_votes(self.poll));
       WHEN(!self.is_leading, self.poll.log = 0) }
  od
}

active proctype inject_faults() {
  do
  :: d_step { !has_snapshot ->
       has_snapshot = true;
       snapshot.membership = servers[0].membership;
       snapshot.promised_epoch = servers[0].promised_epoch;
       snapshot.log = servers[0].log }
  /* No witness notices. */
  :: d_step { CAN_ROLL_BACK && IS_VIRTUAL ->
       restore_snapshot() }
  :: d_step { CAN_ROLL_BACK && !IS_VIRTUAL ->
       restore_snapshot();
       servers[0].trust = (GUARD(unconfirmed_start) -> UNCONFIRMED : CONFIRMED);
       start_again(0) }
  /* A witness notices before the server answers, or its engine is replaced. */
  :: d_step { CAN_ROLL_BACK && !IS_VIRTUAL ->
       restore_snapshot();
       quarantine_shard() }
  :: d_step { !HAS_SECOND_RECORD && !has_restarted && servers[RESTARTING_SERVER].trust == CONFIRMED ->
       has_restarted = true;
       servers[RESTARTING_SERVER].trust = (RESTART_LOSES_SHARD -> QUARANTINED : UNCONFIRMED);
       WHEN(RESTART_LOSES_SHARD, servers[RESTARTING_SERVER].log = 0; servers[RESTARTING_SERVER].promised_epoch = 0);
       start_again(RESTARTING_SERVER) }
  od
}

/* The controller's requests to one server. */
proctype reinstate_replica(byte server_index) {
  do
  :: d_step { stored_membership > 0 && !has_reinstated &&
              !HAS_BIT(replies.accepted | replies.abstained, server_index) ->
       server.membership = stored_membership;
       if
       :: server.trust == QUARANTINED -> replies.abstained = replies.abstained | BIT(server_index)
       :: else ->
          add_vote(replies);
          WHEN(IS_VIRTUAL_VOTE && server.trust == CONFIRMED, has_confirmed_virtual_vote = true);
          highest_epoch = MAX(highest_epoch, server.promised_epoch)
       fi }
  :: d_step { server.trust != CONFIRMED &&
              (HAS_TRUSTED_QUORUM(replies, GUARD(waits_for_absent_member)) || HAS_QUORUM_AT_OWNER_END) &&
              HAS_BIT((replies.accepted & ~replies.confirmed) | replies.abstained, server_index) &&
              HAS_BIT(targets, server_index) ->
       COVER(reinstatement_at_owner_end, has_owner_end && !HAS_TRUSTED_QUORUM(replies, true));
       WHEN(GUARD(copy_records), merge_log(server.log, replies.log));
       WHEN(GUARD(copy_promise), server.promised_epoch = MAX(server.promised_epoch, highest_epoch));
       confirm_replica();
       has_reinstated = true }
  od
}

/* It stores a new membership after it has found an untrusted replica. */
active proctype run_controller() {
  do
  :: d_step { stored_membership == 0 && (servers[0].trust | servers[1].trust) != CONFIRMED ->
       stored_membership++;
       targets = (servers[0].trust != CONFIRMED) + 2 * (servers[1].trust != CONFIRMED) }
  :: d_step { IS_VIRTUAL && stored_membership > 0 && hosts[0].membership == stored_membership &&
              (replies.accepted | replies.abstained) == 0 && !has_owner_end ->
       has_owner_end = true;
       known_end = owner_committed }
  od
}

init {
  byte index;
  atomic {
    hosts[0].is_leading = true;
    hosts[0].poll.log = ADD_RECORD(0, 1);
    for (index : 0 .. HOST_COUNT - 1) {
      run run_host(index)
    }
    for (index : 0 .. SERVER_COUNT - 1) {
      servers[index].promised_epoch = 1;
      run reinstate_replica(index);
      run deliver_requests(0, index);
      run deliver_requests(1, index)
    }
  }
}
