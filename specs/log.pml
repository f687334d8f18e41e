/*
 * One log on 3 replicas: appends, commit, recovery, handoff without a fence, the withdrawal of a record,
 * catch-up and a wiped replica.
 * Models src/replication/{log_leader,recovery,replica_sender}.cc and src/storage/{replica/replica,catch_up/catch_up_pass}.cc.
 *
 * Each epoch has one leader, as ownership.pml shows. A leader never learns that it was deposed, and any of
 * its requests can arrive at any later time, repeatedly.
 */
#include "checks.pml"
#include "records.pml"

mtype = { epoch_check, predecessor_check, own_epoch_commit, fenced_replies_only, rank_by_epoch,
          catch_up_is_newer, catch_up_promise, final_position, server_identity, withdrawal_fence };
mtype = { divergent_tail, second_recovery, uncommitted_record_recovered, catch_up_truncates, handoff_commits,
          recovery_after_wipe, withdrawn_record_recovered };
mtype = { unused, recovering, leading, released, withdrawn };

typedef Leader {
  mtype state = unused;
  short log
};

typedef Replica {
  byte promised_epoch = 1;
  short log;
  bit is_wiped;
  byte voted;    /* Bit e: the leader of epoch e has this replica's reply to its fence. */
  short matched  /* Octal digit e: the sequence that this replica has acknowledged to that leader. */
};

Leader leaders[MAX_EPOCH + 1];  /* By epoch. */
Replica replicas[3];
short committed;                /* For checking only: the longest prefix that any leader has committed. */
hidden short sent, stored, other;

#define self leaders[epoch]
#define replica replicas[replica_index]
/* A wiped server has a new ID, and refuses requests that name the old one. */
#define IS_MEMBER(entry) (!entry.is_wiped || !GUARD(server_identity))
#define GET_RANK(log) (GUARD(rank_by_epoch) -> GET_LAST_POSITION(log) : GET_LENGTH(log))

#define GET_MATCHED(entry) (entry.matched >> 3 * epoch & 7)
#define SET_MATCHED(entry, sequence) entry.matched = entry.matched & ~(7 << 3 * epoch) | (sequence) << 3 * epoch
#define VOTE_COUNT \
  (HAS_BIT(replicas[0].voted, epoch) + HAS_BIT(replicas[1].voted, epoch) + HAS_BIT(replicas[2].voted, epoch))

#define GET_SORT_KEY(entry) ((entry.log * 8 + entry.promised_epoch << 15) + entry.matched + entry.voted)
#define SWAP_FIELDS SWAP(promised_epoch); SWAP(log); SWAP(is_wiped); SWAP(voted); SWAP(matched)
#include "symmetry.pml"

/* LogLeader::advance_commit. `sent` is the leader's log up to `sequence`. */
inline count_acknowledgement(sequence) {
  WHEN(sequence > GET_MATCHED(replica) && !HAS_PREFIX(committed, sent), SET_MATCHED(replica, sequence));
  if
  :: (GET_MATCHED(replicas[0]) >= sequence) + (GET_MATCHED(replicas[1]) >= sequence) +
     (GET_MATCHED(replicas[2]) >= sequence) >= 2 ->
     assert(HAS_PREFIX(sent, committed) || HAS_PREFIX(committed, sent));
     COVER(second_recovery, sent == 13 && replicas[0].log == 2);
     COVER(uncommitted_record_recovered, sent == 12 && committed == 0);
     COVER(withdrawn_record_recovered, sent == 113 && leaders[1].state == withdrawn && leaders[2].log == 12);
     COVER(handoff_commits, leaders[epoch - 1].state == released);
     for (other : 0 .. 2) {
       WHEN(GET_MATCHED(replicas[other]) <= sequence, SET_MATCHED(replicas[other], 0))
     }
     committed = MAX(committed, sent)
  :: else
  fi
}

/* Replica::merge_records, for the record at `sequence`. It compares only positions. */
inline deliver_record(sequence) {
  self.state != unused && self.state != recovering && sequence <= GET_LENGTH(self.log) &&
  sequence <= GET_LENGTH(replica.log) + 1 && IS_MEMBER(replica) &&
  (epoch >= replica.promised_epoch || !GUARD(epoch_check)) ->
    replica.promised_epoch = MAX(replica.promised_epoch, epoch);
    sent = GET_PREFIX(self.log, sequence);
    stored = GET_PREFIX(replica.log, sequence - 1);
    if
    :: GET_LAST_EPOCH(stored) == GET_LAST_EPOCH(sent / 10) || !GUARD(predecessor_check) ->
       stored = ADD_RECORD(stored, GET_LAST_EPOCH(sent));
       assert(stored == sent);  /* A position identifies all records up to it, on which reads rely. */
       if
       :: !HAS_PREFIX(replica.log, stored) ->
          COVER(divergent_tail, GET_LENGTH(replica.log) >= sequence);
          replica.log = stored
       :: else
       fi;
       WHEN(self.state != withdrawn && (GET_LAST_EPOCH(sent) == epoch || !GUARD(own_epoch_commit)),
            count_acknowledgement(sequence))
    :: else
    fi;
    sort_replicas()
}

/* The quorum that omits replica_index. */
#define first replicas[(replica_index + 1) % 3]
#define second replicas[(replica_index + 2) % 3]
#define LACKS_LAST_RECORD(entry) \
  (IS_MEMBER(entry) && entry.promised_epoch <= epoch + 1 && !HAS_PREFIX(entry.log, self.log))

proctype deliver_requests(byte epoch; byte replica_index) {
  do
  :: d_step { IS_MEMBER(replica) && replica.promised_epoch <= epoch && VOTE_COUNT < 2 &&
              (self.state == unused || self.state == recovering) ->
       self.state = recovering;
       WHEN(GUARD(fenced_replies_only), replica.promised_epoch = epoch);
       replica.voted = replica.voted | BIT(epoch);
       WHEN(GET_RANK(replica.log) > GET_RANK(self.log), self.log = replica.log);
       sort_replicas() }
  /* A fence whose reply is lost or late, or an append that is answered with BEHIND. */
  :: d_step { IS_MEMBER(replica) && replica.promised_epoch < epoch && self.state != unused ->
       replica.promised_epoch = epoch;
       sort_replicas() }
  /*
   * LogLeader::withdraw_records: the same holder starts the next epoch in place of its last record, which a
   * fenced quorum lacks.
   */
  :: d_step { self.state == leading && GET_LAST_EPOCH(self.log / 10) == epoch && epoch < MAX_EPOCH &&
              leaders[epoch + 1].state == unused && LACKS_LAST_RECORD(first) && LACKS_LAST_RECORD(second) ->
       self.state = withdrawn;
       WHEN(GUARD(withdrawal_fence), first.promised_epoch = epoch + 1; second.promised_epoch = epoch + 1);
       for (other : 0 .. 2) {
         SET_MATCHED(replicas[other], 0)
       }
       leaders[epoch + 1].state = leading;
       leaders[epoch + 1].log = ADD_RECORD(self.log / 10, epoch + 1);
       sort_replicas() }
  :: d_step { deliver_record(1) }
  :: d_step { deliver_record(2) }
  :: d_step { deliver_record(3) }
  :: d_step { deliver_record(4) }
  od
}

#define CAN_APPEND (GET_LENGTH(self.log) < MAX_LOG_LENGTH)

proctype run_leader(byte epoch) {
  do
  :: d_step { self.state == recovering && CAN_APPEND && VOTE_COUNT == 2 ->
       COVER(recovery_after_wipe, replicas[0].is_wiped && replicas[0].voted == 0 && committed > 0);
       self.state = leading;
       for (other : 0 .. 2) {
         replicas[other].voted = replicas[other].voted & ~BIT(epoch)
       }
       self.log = ADD_RECORD(self.log, epoch) }
  :: d_step { self.state == leading && CAN_APPEND ->
       self.log = ADD_RECORD(self.log, epoch) }
  /* A handoff: the next epoch starts after the final position, to which the source appends nothing. */
  :: d_step { self.state == leading && CAN_APPEND && self.log == committed &&
              epoch < MAX_EPOCH && leaders[epoch + 1].state == unused ->
       WHEN(GUARD(final_position), self.state = released);
       leaders[epoch + 1].state = leading;
       leaders[epoch + 1].log = ADD_RECORD(self.log, epoch + 1) }
  od
}

#define peer replicas[peer_index]

proctype run_replica(byte replica_index; byte peer_index) {
  do
  /* The most advanced log of every quorum has all committed records. */
  :: d_step { IS_MEMBER(replica) && IS_MEMBER(peer) && !HAS_PREFIX(replica.log, committed) &&
              GET_LAST_POSITION(replica.log) >= GET_LAST_POSITION(peer.log) ->
       assert(false) }
  /* infer_committed_position: an export or a verification commits what it finds on a quorum. */
  :: d_step { IS_MEMBER(replica) && IS_MEMBER(peer) && HAS_PREFIX(peer.log, replica.log) &&
              replica.promised_epoch == GET_LAST_EPOCH(replica.log) && peer.promised_epoch == replica.promised_epoch ->
       assert(HAS_PREFIX(replica.log, committed) || HAS_PREFIX(committed, replica.log));
       committed = MAX(committed, replica.log) }
  /* CatchUpPass::install_snapshot */
  :: d_step { IS_MEMBER(replica) && IS_MEMBER(peer) &&
              (GET_LAST_POSITION(peer.log) > GET_LAST_POSITION(replica.log) || !GUARD(catch_up_is_newer)) ->
       COVER(catch_up_truncates, !HAS_PREFIX(peer.log, replica.log));
       replica.log = peer.log;
       WHEN(GUARD(catch_up_promise),
            replica.promised_epoch = MAX(replica.promised_epoch, GET_LAST_EPOCH(peer.log)));
       sort_replicas() }
  :: d_step { !replicas[0].is_wiped && !replicas[1].is_wiped && !replicas[2].is_wiped ->
       replica.is_wiped = true;
       replica.promised_epoch = 0;
       replica.log = 0;
       sort_replicas() }
  od
}

init {
  byte index;
  atomic {
    leaders[1].state = leading;
    for (index : 1 .. MAX_EPOCH) {
      run run_leader(index);
      run deliver_requests(index, 0);
      run deliver_requests(index, 1);
      run deliver_requests(index, 2)
    }
    for (index : 0 .. 2) {
      run run_replica(index, (index + 1) % 3);
      run run_replica(index, (index + 2) % 3)
    }
  }
}
