/*
 * The catalog log and its cache in etcd, across failovers, a restore or loss of etcd, reboots, a replacement of
 * a member, and a rollback of server 0. Any server may stay silent for any time, which includes its death.
 * Models src/controller/catalog/ and src/protocol/catalog_witness.cc.
 *
 * A fence is one step, as ownership.pml justifies, and so is a replacement, as membership.pml does. A deposed
 * leader keeps running, and a restore may return the election to it. `witness` is the most recent report's answer
 * that any reachable node has stored. A log is a number in base 4, with one digit for each record: its writer.
 */
#include "checks.pml"

#ifndef HAS_REPLACEMENT
#define HAS_REPLACEMENT 0
#endif
#ifndef IS_CLOCK_CORRECT
#define IS_CLOCK_CORRECT 0
#endif
#define SERVER_COUNT 4
/* Membership 1 is the servers 0, 1 and 2, and membership 2 the servers 0, 1 and 3. */
#define UNKNOWN_MEMBERSHIP 0

mtype = { storage_before_cache, cache_before_effect, election_check, cache_predecessor, replay_before_change };
mtype = { known_end, witnessed_end, unknown_end_needs_all, committed_position, epoch_reservation, clock_epoch };
mtype = { no_self_confirmation, membership_check, reported_membership, bootstrap_check };
mtype = { election_of_two_rebooted, replay_after_loss, replay_of_unacknowledged, wait_for_third_member };
mtype = { loss_beyond_fault_model, revival_beyond_fault_model };

#define ABSENT 0
#define READ_ONLY 1
#define HOLDS_LOG 2

typedef Leader {
  byte state;
  byte epoch;
  byte membership;
  byte accepted;  /* Bit s: server s has acknowledged all of `log`. */
  short log;
  short cached    /* What it has last read from or written to etcd. */
};

typedef Server {
  byte membership;
  byte promised_epoch;
  bit is_unconfirmed;
  short log
};

typedef Etcd {
  byte leader;
  byte reserved_epoch;
  byte membership;
  short log
};

Leader leaders[4];  /* Index 0 stands for the empty log. */
Server servers[SERVER_COUNT];
Server snapshot;
Etcd etcd, backup;
short witness_log;
byte witness_membership;
byte leader_count, transaction_count;
bit has_restored, has_rolled_back, has_lost_power;
/* For checking only. */
short acknowledged;
byte current_membership, last_elected, last_elected_by_known_end;

/* Temporaries of one step, which are 0 between steps. */
short best_log, end_log;
byte voters, known_membership, member_index;

#define self leaders[leader_index]
#define server servers[server_index]
#define FOR_EACH_SERVER(statement) for (member_index : 0 .. SERVER_COUNT - 1) { statement }; member_index = 0
#define GET_LENGTH(log) \
  ((log > 0) + (log >= 4) + (log >= 16) + (log >= 64) + (log >= 256) + (log >= 1024) + (log >= 4096))
#define GET_POSITION(log) (leaders[log % 4].epoch * 8 + GET_LENGTH(log))
#define HAS_PREFIX(log, prefix) (log >= prefix && (log >> (2 * (GET_LENGTH(log) - GET_LENGTH(prefix)))) == prefix)
#define COUNT_BITS(mask) (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) + HAS_BIT(mask, 3))
#define MEMBERS (self.membership == 1 -> 7 : 11)
#define VOTERS (MEMBERS & ~BIT(server_index))
#define GET_MASK(predicate) (predicate(0) + 2 * predicate(1) + 4 * predicate(2) + 8 * predicate(3))
#define HAS_MEMBERSHIP(index) (servers[index].membership <= self.membership || !GUARD(membership_check))
#define ACCEPTS_FENCE(index) (servers[index].promised_epoch < self.epoch && HAS_MEMBERSHIP(index))
#define ACCEPTS_APPEND(index) (servers[index].promised_epoch <= self.epoch && HAS_MEMBERSHIP(index))
#define IS_TRUSTED(index) (!IS_VIRTUAL && !servers[index].is_unconfirmed)
#define OUTRANKS_ACKNOWLEDGED(index) \
  (GET_POSITION(servers[index].log) >= GET_POSITION(acknowledged) && !HAS_PREFIX(servers[index].log, acknowledged))
#define IS_COMMITTED (COUNT_BITS(self.accepted) >= 2)
#define IS_IDLE (self.state == HOLDS_LOG && IS_COMMITTED && self.cached == self.log)
#define HAS_BOTH_FAULTS (has_restored && has_rolled_back)
/* Only a probe of the members shows that there is no successor, as in rollback.pml. The election does not. */
#define CAN_CONFIRM (last_elected == leader_index || !GUARD(no_self_confirmation))
#define CAN_WRITE_CACHE ((etcd.leader == leader_index || !GUARD(election_check)) && \
                         (etcd.log == self.cached || !GUARD(cache_predecessor)))
#define MERGE_LOG(target, source) WHEN(GET_POSITION(source) > GET_POSITION(target), target = source)

inline copy_etcd(target, source) {
  target.leader = source.leader;
  target.reserved_epoch = source.reserved_epoch;
  target.membership = source.membership;
  target.log = source.log
}

inline clear_etcd(target) {
  target.leader = 0;
  target.reserved_epoch = 0;
  target.membership = UNKNOWN_MEMBERSHIP;
  target.log = 0
}

inline copy_server(target, source) {
  target.membership = source.membership;
  target.promised_epoch = source.promised_epoch;
  target.log = source.log
}

/* An answer to a command, or a request to a node. No later one may rest on a state without it. */
inline cause_effect(basis) {
  assert(HAS_PREFIX(basis, acknowledged) || HAS_PREFIX(acknowledged, basis));
  acknowledged = MAX(acknowledged, basis);
  /* No later election prefers a replica without it. */
  assert(!GET_MASK(OUTRANKS_ACKNOWLEDGED))
}

/* It loads the cache, and reserves an epoch above those of etcd and of the members other than `server_index`. */
inline win_campaign() {
  leader_count++;
  etcd.leader = leader_index;
  self.state = READ_ONLY;
  self.cached = etcd.log;
  self.membership = etcd.membership;
  self.epoch = (GUARD(epoch_reservation) -> etcd.reserved_epoch : leaders[etcd.log % 4].epoch);
  FOR_EACH_SERVER(self.epoch = MAX(self.epoch, (member_index != server_index) * servers[member_index].promised_epoch));
  self.epoch = (IS_CLOCK_CORRECT && GUARD(clock_epoch) -> leader_index : self.epoch + 1);
  etcd.reserved_epoch = self.epoch
}

inline take_log() {
  assert(self.membership == current_membership);
  FOR_EACH_SERVER(WHEN(HAS_BIT(voters, member_index), servers[member_index].promised_epoch = self.epoch));
  COVER(election_of_two_rebooted, !(voters & GET_MASK(IS_TRUSTED)) && COUNT_BITS(voters) == 2 && has_lost_power);
  COVER(replay_after_loss, self.cached == 0 && transaction_count > 0 && acknowledged > 4);
  COVER(replay_of_unacknowledged, best_log > acknowledged);
  last_elected = MAX(last_elected, leader_index);
  self.state = HOLDS_LOG;
  self.log = best_log * 4 + leader_index
}

/* A fence of the members other than `server_index`. The witness reports before the decision, or is silent. */
inline fence_log(has_witness) {
  voters = VOTERS;
  FOR_EACH_SERVER(WHEN(HAS_BIT(voters, member_index), MERGE_LOG(best_log, servers[member_index].log)));
  end_log = self.cached;
  WHEN(has_witness, MERGE_LOG(end_log, witness_log));
  known_membership = MAX(self.membership, has_witness * witness_membership);
  if
  :: known_membership > self.membership && GUARD(reported_membership) -> skip
  :: else ->
     if
     :: COUNT_BITS(voters) == 3 || (voters & GET_MASK(IS_TRUSTED)) == voters ->
        /* Such a vote never has to wait for the known end. */
        assert(GET_POSITION(best_log) >= GET_POSITION(end_log));
        take_log()
     :: else -> decide_by_known_end()
     fi
  fi;
  voters = 0;
  best_log = 0;
  end_log = 0;
  known_membership = 0
}

inline decide_by_known_end() {
  if
  :: end_log == 0 && GUARD(unknown_end_needs_all) -> skip
  :: GET_POSITION(best_log) < GET_POSITION((GUARD(witnessed_end) -> end_log : self.cached)) && GUARD(known_end) ->
     /* Without a rollback, one dead member never stops the catalog. */
     assert(has_rolled_back);
     COVER(wait_for_third_member, true)
  :: else ->
     if
     /* Outside the fault model: neither etcd nor a reachable node has what the rollback has erased. */
     :: HAS_BOTH_FAULTS && HAS_BIT(voters, 0) && end_log != 0 &&
        (!HAS_PREFIX(end_log, acknowledged) || known_membership < current_membership) ->
        COVER(loss_beyond_fault_model, !HAS_PREFIX(best_log, acknowledged) && witness_log > 1)
     :: else ->
        WHEN(HAS_RESTORE && HAS_ROLLBACK, last_elected_by_known_end = leader_index);
        take_log()
     fi
  fi
}

/* The steps of one leader that name a server. */
proctype use_server(byte leader_index; byte server_index) {
  do
  :: d_step { leader_count == leader_index - 1 -> win_campaign() }
  :: d_step { self.state == READ_ONLY && self.membership != UNKNOWN_MEMBERSHIP &&
              (VOTERS & GET_MASK(ACCEPTS_FENCE)) == VOTERS -> fence_log(false) }
  :: d_step { self.state == READ_ONLY && self.membership != UNKNOWN_MEMBERSHIP &&
              (VOTERS & GET_MASK(ACCEPTS_FENCE)) == VOTERS -> fence_log(true) }
  /* Each server reports the membership that it has stored. */
  :: d_step { self.state == READ_ONLY && server.membership > self.membership -> self.membership = server.membership }
  :: d_step { self.state == HOLDS_LOG && HAS_BIT(MEMBERS & ~self.accepted, server_index) &&
              ACCEPTS_APPEND(server_index) && (!server.is_unconfirmed || CAN_CONFIRM) ->
       server.promised_epoch = self.epoch;
       server.membership = self.membership;
       server.is_unconfirmed = false;
       server.log = self.log;
       self.accepted = self.accepted | BIT(server_index) }
  /* A new catalog, on the three servers other than `server_index`, if none of them has stored a membership. */
  :: d_step { self.state == READ_ONLY && self.membership == UNKNOWN_MEMBERSHIP &&
              (servers[server_index == 0].membership == UNKNOWN_MEMBERSHIP || !GUARD(bootstrap_check)) ->
       cause_effect(leader_index) }
  od
}

proctype run_leader(byte leader_index) {
  do
  :: d_step { IS_IDLE && transaction_count < TRANSACTION_COUNT && GET_LENGTH(self.log) < 5 ->
       transaction_count++;
       self.log = self.log * 4 + leader_index;
       self.accepted = 0 }
  :: d_step { self.state == READ_ONLY && !GUARD(replay_before_change) ->
       cause_effect((self.cached * 4 + leader_index)) }
  :: d_step { self.state == HOLDS_LOG && IS_COMMITTED && !GUARD(cache_before_effect) -> cause_effect(self.log) }
  /* A transaction's copy, or the replay. Effects may follow at any later time, and at once is the worst case. */
  :: d_step { self.state == HOLDS_LOG && self.cached != self.log && (IS_COMMITTED || !GUARD(storage_before_cache)) &&
              CAN_WRITE_CACHE ->
       if
       /* Outside the fault model: a restore has erased a successor's election, and one of the two leaders
          was elected by the known end, so their quorums shared only the server that was rolled back. */
       :: HAS_BOTH_FAULTS && last_elected > leader_index && last_elected_by_known_end >= leader_index ->
          COVER(revival_beyond_fault_model, true)
       :: else ->
          /* It writes only what follows `cached`, so etcd must be exactly that prefix of the log. */
          assert(etcd.log == self.cached && HAS_PREFIX(self.log, self.cached));
          etcd.log = self.log;
          etcd.membership = self.membership;
          self.cached = self.log;
          cause_effect(self.log)
       fi }
  /* The answer to a report. */
  :: d_step { self.state == HOLDS_LOG ->
       MERGE_LOG(witness_log, (GUARD(committed_position) -> self.cached : self.log));
       witness_membership = MAX(witness_membership, self.membership) }
  /* Server 3 replaces server 2. */
  :: d_step { HAS_REPLACEMENT && current_membership == 1 && IS_IDLE && CAN_WRITE_CACHE &&
              last_elected == leader_index && servers[0].log == self.log && servers[1].log == self.log ->
       current_membership = 2;
       self.membership = 2;
       etcd.membership = 2;
       servers[0].membership = 2;
       servers[1].membership = 2;
       copy_server(servers[3], servers[1]);
       self.accepted = 11 }
  od
}

active proctype inject_faults() {
  do
  :: d_step { HAS_RESTORE && !has_restored -> copy_etcd(backup, etcd) }
  :: d_step { HAS_RESTORE && !has_restored -> has_restored = true; copy_etcd(etcd, backup); clear_etcd(backup) }
  :: d_step { HAS_ROLLBACK && !has_rolled_back -> copy_server(snapshot, servers[0]) }
  /* A virtual machine is reverted with its memory, so nothing shows it. */
  :: d_step { snapshot.log != 0 ->
       has_rolled_back = true;
       copy_server(servers[0], snapshot);
       servers[0].is_unconfirmed = !IS_VIRTUAL;
       snapshot.membership = 0;
       snapshot.promised_epoch = 0;
       snapshot.log = 0 }
  :: d_step { !IS_VIRTUAL && !HAS_ROLLBACK && !has_lost_power ->
       has_lost_power = true;
       FOR_EACH_SERVER(servers[member_index].is_unconfirmed = true) }
  od
}

init {
  byte leader_index, server_index;
  atomic {
    leader_count = 1;
    last_elected = 1;
    current_membership = 1;
    acknowledged = 1;
    leaders[1].state = HOLDS_LOG;
    leaders[1].epoch = 1;
    leaders[1].membership = 1;
    leaders[1].accepted = 7;
    leaders[1].log = 1;
    leaders[1].cached = 1;
    etcd.leader = 1;
    etcd.reserved_epoch = 1;
    etcd.membership = 1;
    etcd.log = 1;
    for (server_index : 0 .. 2) {
      server.membership = 1;
      server.promised_epoch = 1;
      server.log = 1
    }
    for (leader_index : 1 .. LEADER_COUNT) {
      run run_leader(leader_index);
      for (server_index : 0 .. SERVER_COUNT - 1) {
        run use_server(leader_index, server_index)
      }
    }
  }
}
