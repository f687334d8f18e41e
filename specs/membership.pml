/*
 * A replica is replaced, or the replacement is rolled back, while host 1 recovers the log at epoch 2.
 * Host 0 commits a record as the leader of epoch 1, or competes for epoch 2.
 * With ROLLED_BACK_SERVER, that server loses any part of its state once, and no witness but host 0 notices.
 * With IS_VIRTUAL, it is reverted with its memory: it stays confirmed, and nobody notices.
 * The controller then completes the replacement at its first attempt, and host 1 commits once it is elected.
 * Models src/replication/repair/replacement.cc, src/storage/services/membership_service.cc and
 * src/ownership/replica_confirmation.cc.
 */
#include "checks.pml"
#include "quorums.pml"
#include "records.pml"

#define HOST_COUNT 2
#ifndef ROLLED_BACK_SERVER
#define ROLLED_BACK_SERVER SERVER_COUNT
#endif
#ifndef IS_VIRTUAL
#define IS_VIRTUAL 0
#endif
#define HAS_ROLLBACK (ROLLED_BACK_SERVER < SERVER_COUNT)

mtype = { membership_check, old_quorum_first, copy_promise, copy_records, promise_without_holder };
mtype = { commit_while_joint, recovery_after_replacement, recovery_after_rollback };
mtype = { reported_membership, probed_membership, repeated_membership, same_membership, commit_reached };
mtype = { recovery_with_confirmed_server, virtual_vote, owner_end, owner_membership };
mtype = { promotion_promise, replacement_at_owner_end };

#define NO_HOLDER HOST_COUNT

typedef Host {
  byte membership = INITIAL;
  bit is_leading;
  byte log;
  byte accepted;  /* The servers that accepted its fence or, once it leads, its log. */
  byte unconfirmed
};

typedef Server {
  byte membership = INITIAL;
  byte promised_epoch = 1;
  byte holder = NO_HOLDER;
  byte log
};

Host hosts[HOST_COUNT];
Server servers[SERVER_COUNT];
byte committed;  /* For checking only. */

/* The controller's memory. `highest` has the highest promise and position in the replies of old_servers. */
byte old_servers, updated_servers;
byte unconfirmed_replies;  /* Of old_servers in the low bits, and of updated_servers in the high bits. */
bit has_ended_first_round;
Server highest;
/* What host 0 had committed when the controller asked it. The replies are newer. */
bit has_owner_end;
byte owner_committed, known_end;
byte copied_epoch = 1;  /* A virtual server got it together with the joint membership. */

bit is_unconfirmed;
bit has_started_takeover;
bit has_witness;         /* Host 0 has an acknowledgement that the server has lost. */
bit is_confirmed_by_owner;          /* By host 0. */
bit has_committed_before_confirmation;

#define self hosts[host_index]
#define server servers[server_index]
#define EPOCH (host_index == 0 -> FIRST_HOST_EPOCH : 2)
#define ACCEPTS_MEMBERSHIP (LISTS_SERVER(self.membership, server_index) && \
  LISTS_SERVER(server.membership, server_index) && \
  (self.membership >= server.membership || !GUARD(membership_check)))

#define IS_UNCONFIRMED(index) (is_unconfirmed && (index) == ROLLED_BACK_SERVER)
#define IS_DISTRUSTED(index) ((is_unconfirmed || (IS_VIRTUAL && GUARD(virtual_vote))) && (index) == ROLLED_BACK_SERVER)
#define UNCONFIRMED_MASK (is_unconfirmed << ROLLED_BACK_SERVER)
#define GET_MASK(predicate) (predicate(0) + 2 * predicate(1) + 4 * predicate(2) + 8 * predicate(3))
#define GET_MEMBERS(number) (7 * HAS_OLD_MEMBERS(number) | 14 * HAS_NEW_MEMBERS(number))
#define HAS_TRUSTED_QUORUM(number, mask, unconfirmed) \
  (HAS_QUORUM(number, (mask) & ~(unconfirmed)) || ((mask) & GET_MEMBERS(number)) == GET_MEMBERS(number))
#define SHOWS_NO_NEWER_MEMBERSHIP(index) (LISTS_SERVER(servers[index].membership, index) && \
  (servers[index].membership <= hosts[0].membership || !GUARD(probed_membership)))
#define HAS_CURRENT_MEMBERSHIP (hosts[0].membership == stored_membership || !GUARD(reported_membership) || \
  HAS_TRUSTED_QUORUM(hosts[0].membership, GET_MASK(SHOWS_NO_NEWER_MEMBERSHIP), UNCONFIRMED_MASK))

inline merge_log(target, source) {
  WHEN(GET_LAST_POSITION(source) > GET_LAST_POSITION(target), target = source)
}

proctype deliver_requests(byte host_index; byte server_index) {
  do
  :: d_step { !self.is_leading && ACCEPTS_MEMBERSHIP &&
              (server.promised_epoch < EPOCH || server.holder == host_index) ->
       server.promised_epoch = EPOCH;
       server.holder = host_index;
       has_started_takeover = HAS_ROLLBACK;
       merge_log(self.log, server.log);
       WHEN(IS_DISTRUSTED(server_index) && !HAS_BIT(self.accepted, server_index),
            self.unconfirmed = BIT(server_index));
       self.accepted = self.accepted | BIT(server_index) }
  /* An append of host 0 confirms the replica. It need not include the record unless that has committed. */
  :: d_step { host_index == 0 && IS_UNCONFIRMED(server_index) && is_confirmed_by_owner && ACCEPTS_MEMBERSHIP &&
              server.promised_epoch <= EPOCH && (self.membership == server.membership || !GUARD(same_membership)) &&
              (server.log != 0 || !has_committed_before_confirmation || !GUARD(commit_reached)) ->
       is_unconfirmed = false;
       has_committed_before_confirmation = false }
  :: d_step { self.is_leading && ACCEPTS_MEMBERSHIP && server.promised_epoch <= EPOCH &&
              (!HAS_ROLLBACK || host_index == 0) && (!IS_UNCONFIRMED(server_index) || is_confirmed_by_owner) ->
       server.promised_epoch = EPOCH;
       WHEN(EPOCH == 2, server.holder = host_index);
       merge_log(server.log, self.log);
       self.accepted = self.accepted | BIT(server_index) }
  od
}

proctype run_host(byte host_index) {
  do
  :: d_step { !self.is_leading && HAS_TRUSTED_QUORUM(self.membership, self.accepted, self.unconfirmed) ->
       assert(FIRST_HOST_EPOCH == 1 || !hosts[1 - host_index].is_leading);  /* An epoch has one leader. */
       COVER(recovery_after_replacement, self.membership == FINAL && !is_rolled_back && committed > 0);
       COVER(recovery_after_rollback, self.membership == FINAL && is_rolled_back && committed > 0);
       COVER(recovery_with_confirmed_server, is_confirmed_by_owner && self.unconfirmed == 0 && !is_unconfirmed &&
             HAS_BIT(self.accepted, ROLLED_BACK_SERVER) && committed > 0);
       self.is_leading = true;
       self.accepted = (HAS_ROLLBACK -> BIT(SERVER_COUNT) - 1 : 0);
       self.unconfirmed = 0;
       self.log = ADD_RECORD(self.log, EPOCH) }
  :: d_step { self.is_leading && HAS_QUORUM(self.membership, self.accepted) ->
       assert(HAS_PREFIX(self.log, committed) || HAS_PREFIX(committed, self.log));  /* No commit is lost. */
       COVER(commit_while_joint, self.membership == JOINT && committed == 0);
       WHEN(IS_VIRTUAL && host_index == 0, owner_committed = self.log);
       committed = MAX(committed, self.log) }
  /* A poll starts again under a new membership, whereas a leader keeps its acknowledgements. */
  :: d_step { self.membership < stored_membership ->
       self.membership++;
       WHEN(!self.is_leading, self.accepted = 0; self.unconfirmed = 0; self.log = 0) }
  /* rollback.pml shows how host 0 excludes a successor. */
  :: d_step { host_index == 0 && is_unconfirmed && !is_confirmed_by_owner && !has_witness && !has_started_takeover &&
              HAS_CURRENT_MEMBERSHIP ->
       is_confirmed_by_owner = true;
       has_committed_before_confirmation = committed > 0 }
  od
}

#define HAS_QUORUM_AT_OWNER_END (has_owner_end && HAS_QUORUM(INITIAL, old_servers) && \
  (HAS_PREFIX(highest.log, known_end) || !GUARD(owner_end)) && highest.promised_epoch == 1)
#define HAS_OLD_REPLIES (HAS_TRUSTED_QUORUM(INITIAL, old_servers, unconfirmed_replies) || HAS_QUORUM_AT_OWNER_END || \
                         (old_servers != 0 && !GUARD(old_quorum_first)))
#define IS_DECIDING (has_ended_first_round || !HAS_ROLLBACK || !GUARD(repeated_membership))
#define HAS_OLD_QUORUM (HAS_OLD_REPLIES && IS_DECIDING)
#define HAS_NEW_QUORUM (HAS_NEW_MAJORITY(updated_servers & ~(unconfirmed_replies >> SERVER_COUNT)) || updated_servers == 14)
#define CAN_UPDATE_SERVER (stored_membership == JOINT && HAS_OLD_QUORUM && server_index != 0)

inline set_joint_membership() {
  WHEN(IS_VIRTUAL && server_index == NEW_SERVER && server.membership == INITIAL && GUARD(copy_promise),
       copied_epoch = highest.promised_epoch);
  server.membership = JOINT;
  if
  :: highest.promised_epoch > server.promised_epoch && GUARD(copy_promise) ->
     server.promised_epoch = highest.promised_epoch;
     server.holder = (GUARD(promise_without_holder) -> NO_HOLDER : highest.holder)
  :: else
  fi
}

/* The controller's requests to one server. */
proctype configure_server(byte server_index) {
  do
  :: d_step { stored_membership == JOINT && server_index != NEW_SERVER && updated_servers == 0 ->
       server.membership = JOINT;
       WHEN(IS_DISTRUSTED(server_index) && !HAS_BIT(old_servers, server_index),
            unconfirmed_replies = unconfirmed_replies | BIT(server_index));
       old_servers = old_servers | BIT(server_index);
       WHEN(server.promised_epoch > highest.promised_epoch,
            highest.promised_epoch = server.promised_epoch; highest.holder = server.holder);
       merge_log(highest.log, server.log) }
  /* update_next_member: the server votes from its first step on, before it has the records. */
  :: d_step { CAN_UPDATE_SERVER ->
       set_joint_membership() }
  :: d_step { CAN_UPDATE_SERVER ->
       set_joint_membership();
       WHEN(GUARD(copy_records), merge_log(server.log, highest.log));
       WHEN(IS_UNCONFIRMED(server_index) && !HAS_BIT(updated_servers, server_index),
            unconfirmed_replies = unconfirmed_replies | BIT(SERVER_COUNT + server_index));
       updated_servers = updated_servers | BIT(server_index) }
  /* An unconfirmed member gets the stored membership without a quorum, so that the owner can confirm it. */
  :: d_step { stored_membership == FINAL && IS_UNCONFIRMED(server_index) &&
              LISTS_SERVER(server.membership, server_index) && LISTS_SERVER(FINAL, server_index) ->
       server.membership = FINAL }
  /* A revert has made the new member a learner again. It is promoted with the promise of the other two. */
  :: d_step { IS_VIRTUAL && stored_membership == FINAL && server_index == NEW_SERVER && server.membership == INITIAL ->
       server.membership = JOINT;
       WHEN(GUARD(promotion_promise), server.promised_epoch = MAX(servers[1].promised_epoch, servers[2].promised_epoch)) }
  /* A request whose reply is lost or late. */
  :: d_step { !HAS_ROLLBACK && stored_membership >= JOINT && server_index != NEW_SERVER ->
       server.membership = JOINT }
  od
}

inline forget_replies() {
  old_servers = 0;
  updated_servers = 0;
  unconfirmed_replies = 0;
  has_ended_first_round = false;
  highest.promised_epoch = 1;
  highest.holder = NO_HOLDER;
  highest.log = 0
}

active proctype run_controller() {
  do
  :: d_step { stored_membership == INITIAL ->
       stored_membership = JOINT }
  :: d_step { HAS_OLD_REPLIES && !IS_DECIDING ->
       forget_replies();
       has_ended_first_round = true }
  :: d_step { IS_VIRTUAL && stored_membership == JOINT && old_servers == 0 && !has_owner_end &&
              (hosts[0].membership == JOINT || !GUARD(owner_membership)) ->
       has_owner_end = true;
       known_end = owner_committed }
  :: d_step { HAS_BIT(updated_servers, NEW_SERVER) && HAS_NEW_QUORUM ->
       COVER(replacement_at_owner_end, !HAS_TRUSTED_QUORUM(INITIAL, old_servers, unconfirmed_replies) && has_owner_end);
       stored_membership = FINAL;
       forget_replies() }
  :: d_step { !HAS_ROLLBACK && HAS_OLD_QUORUM ->
       stored_membership = FINAL;
       is_rolled_back = true;
       forget_replies() }
  /* The controller restarts. */
  :: d_step { !HAS_ROLLBACK -> forget_replies() }
  od
}

#if HAS_ROLLBACK
#define lost_server servers[ROLLED_BACK_SERVER]

active proctype roll_back_server() {
  atomic {
    if
    :: lost_server.membership = INITIAL
    :: skip
    fi;
    if
    :: lost_server.log != 0 -> has_witness = HAS_BIT(hosts[0].accepted, ROLLED_BACK_SERVER); lost_server.log = 0
    :: skip
    fi;
    if
    :: lost_server.holder = NO_HOLDER;
       lost_server.promised_epoch = (ROLLED_BACK_SERVER == NEW_SERVER && lost_server.membership == JOINT -> copied_epoch : 1)
    :: skip
    fi;
    is_unconfirmed = !IS_VIRTUAL
  }
}
#endif

init {
  byte index;
  atomic {
    WHEN(FIRST_HOST_EPOCH == 1, hosts[0].is_leading = true; hosts[0].log = 1);
    for (index : 0 .. HOST_COUNT - 1) {
      run run_host(index)
    }
    for (index : 0 .. SERVER_COUNT - 1) {
      run configure_server(index);
      run deliver_requests(0, index);
      run deliver_requests(1, index)
    }
  }
}
