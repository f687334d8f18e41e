/*
 * The deletion of an ownership log while a delayed command acquires it, and the first owner of the disk's next
 * ownership log. Models OwnershipAuthority::delete_ownership_log, LogManager::delete_log_at_quorum, and the
 * fence and append rules of a data log in src/storage/services/consensus_service.cc.
 *
 * An election on an ownership log is one step, as ownership.pml justifies. The controller may crash between
 * any two steps, and its requests may arrive at any later time. With IS_CONTROLLER_CORRECT=0 it finishes a
 * deletion at once, which gives two hosts one epoch and shows what storage enforces by itself.
 */
#include "checks.pml"

#define INITIAL_EPOCH 3
#define DELAYED_HOST 0
#define NEXT_HOST 1
#define CONTROLLER 2
#define NO_HOLDER 3
#define MAX_ACQUISITION_COUNT 2

mtype = { deletion_quorum, final_epoch_fence, final_lease_wait, promise_holder };
mtype = { acquired_during_deletion, repeated_acquisition, shared_epoch, next_owner_serves };

typedef Replica {
  byte ownership_epoch = INITIAL_EPOCH;  /* The promise of the old ownership log, which its tombstone keeps. */
  bit is_deleted;
  byte data_epoch = INITIAL_EPOCH;       /* The promise of the data log. */
  byte holder = NO_HOLDER;
  bit is_holder_writer
};

typedef Host {
  byte epoch;
  byte voted;         /* Bit r: replica r accepted its fence of the data log. */
  byte acknowledged;  /* Bit r: replica r accepted its epoch start. */
  bit has_lease
};

Replica replicas[3];
Host hosts[2];
byte released_epoch;
byte acquisition_count;
bit is_deletion_started;
bit is_deletion_complete;
/* The controller's volatile state. */
byte deleted_mask;
byte final_epoch;
byte fenced_mask;
bit has_awaited_lease;

#define self hosts[host_index]
#define replica replicas[replica_index]
/* With 3 replicas, a quorum is named by the replica that it omits. */
#define first replicas[(replica_index + 1) % 3]
#define second replicas[(replica_index + 2) % 3]
#define IS_QUORUM(mask) (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) >= 2)
#define IS_QUORUM_LIVE (!first.is_deleted && !second.is_deleted)
#define DATA_EPOCH MAX(first.data_epoch, second.data_epoch)
#define ELECTION_EPOCH (MAX(MAX(first.ownership_epoch, second.ownership_epoch), DATA_EPOCH) + 3)
#define IS_DELETED (GUARD(deletion_quorum) -> IS_QUORUM(deleted_mask) : deleted_mask != 0)
#define NEEDS_FENCE (IS_CONTROLLER_CORRECT && final_epoch > released_epoch)
#define CAN_SERVE(host) (host.has_lease && IS_QUORUM(host.acknowledged))

inline promise_data_epoch(target, new_epoch, new_holder) {
  WHEN(target.data_epoch != new_epoch || target.holder != new_holder, target.is_holder_writer = false);
  target.data_epoch = new_epoch;
  target.holder = new_holder
}

inline reset_controller() {
  deleted_mask = 0;
  final_epoch = 0;
  fenced_mask = 0;
  has_awaited_lease = false
}

proctype run_controller(byte replica_index) {
  do
  /* The first acquisition, or its repetition. It is refused while the delayed host has a lease. */
  :: d_step { acquisition_count < MAX_ACQUISITION_COUNT && !is_deletion_complete && IS_QUORUM_LIVE &&
              !hosts[DELAYED_HOST].has_lease ->
       COVER(repeated_acquisition, is_deletion_started && hosts[DELAYED_HOST].epoch > released_epoch);
       acquisition_count++;
       released_epoch = ELECTION_EPOCH;
       first.ownership_epoch = released_epoch;
       second.ownership_epoch = released_epoch;
       promise_data_epoch(first, released_epoch, CONTROLLER);
       promise_data_epoch(second, released_epoch, CONTROLLER);
       is_deletion_started = true;
       reset_controller() }
  :: d_step { is_deletion_started && !is_deletion_complete && !IS_DELETED ->
       replica.is_deleted = true;
       deleted_mask = deleted_mask | BIT(replica_index);
       final_epoch = MAX(final_epoch, replica.ownership_epoch) }
  /* A delayed request, whose reply is lost. */
  :: d_step { is_deletion_started -> replica.is_deleted = true }
  :: d_step { IS_DELETED && NEEDS_FENCE ->
       WHEN(replica.data_epoch < final_epoch && GUARD(final_epoch_fence),
            promise_data_epoch(replica, final_epoch, CONTROLLER));
       fenced_mask = fenced_mask | BIT(replica_index) }
  :: d_step { IS_QUORUM(fenced_mask) && (!hosts[DELAYED_HOST].has_lease || !GUARD(final_lease_wait)) ->
       has_awaited_lease = true }
  :: d_step { IS_DELETED && (has_awaited_lease || !NEEDS_FENCE) ->
       is_deletion_complete = true;
       reset_controller() }
  /* A crash. */
  :: d_step { reset_controller() }
  od
}

proctype run_host(byte host_index; byte replica_index) {
  do
  :: d_step { host_index == DELAYED_HOST && self.epoch == 0 && IS_QUORUM_LIVE ->
       COVER(acquired_during_deletion, replica.is_deleted);
       self.epoch = ELECTION_EPOCH;
       first.ownership_epoch = self.epoch;
       second.ownership_epoch = self.epoch;
       self.has_lease = true }
  :: d_step { host_index == DELAYED_HOST && self.has_lease -> self.has_lease = false }
  /* The next ownership log is empty, so only the data log raises its first epoch. */
  :: d_step { host_index == NEXT_HOST && self.epoch == 0 && is_deletion_complete ->
       self.epoch = DATA_EPOCH + 3;
       self.has_lease = true;
       COVER(shared_epoch, self.epoch == hosts[DELAYED_HOST].epoch);
       assert(!IS_CONTROLLER_CORRECT || self.epoch > hosts[DELAYED_HOST].epoch) }

  /* ConsensusService::admit_fence */
  :: d_step { self.epoch > 0 && !IS_QUORUM(self.voted) && (replica.data_epoch < self.epoch ||
              (replica.data_epoch == self.epoch && (replica.holder == host_index || !GUARD(promise_holder)))) ->
       promise_data_epoch(replica, self.epoch, host_index);
       self.voted = self.voted | BIT(replica_index) }
  /* ConsensusService::admit_append */
  :: d_step { IS_QUORUM(self.voted) && (replica.data_epoch < self.epoch ||
              (replica.data_epoch == self.epoch && (replica.holder == host_index || !replica.is_holder_writer))) ->
       promise_data_epoch(replica, self.epoch, host_index);
       replica.is_holder_writer = true;
       self.acknowledged = self.acknowledged | BIT(replica_index);
       COVER(next_owner_serves, CAN_SERVE(hosts[NEXT_HOST]) && IS_QUORUM(hosts[DELAYED_HOST].acknowledged));
       /* An epoch of the data log has one writer. */
       assert(hosts[0].epoch != hosts[1].epoch || hosts[1 - host_index].acknowledged == 0);
       assert(!IS_CONTROLLER_CORRECT || !CAN_SERVE(hosts[0]) || !CAN_SERVE(hosts[1])) }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. 2) {
      run run_controller(index);
      run run_host(DELAYED_HOST, index);
      run run_host(NEXT_HOST, index)
    }
  }
}
