/*
 * A replica is replaced, or the replacement is rolled back, while host 1 recovers the log at epoch 2.
 * Host 0 commits a record as the leader of epoch 1, or competes for epoch 2.
 * Models src/repair/replacement.cc and src/storage/membership_service.cc.
 */
#include "checks.pml"
#include "quorums.pml"
#include "records.pml"

#define HOST_COUNT 2

mtype = { membership_check, old_quorum_first, copy_promise, copy_records, promise_without_holder };
mtype = { commit_while_joint, recovery_after_replacement, recovery_after_rollback };

#define NO_HOLDER HOST_COUNT

typedef Host {
  byte membership = INITIAL;
  bit is_leading;
  byte log;
  byte accepted  /* The servers that accepted its fence or, once it leads, its log. */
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
Server highest;

#define self hosts[host_index]
#define server servers[server_index]
#define EPOCH (host_index == 0 -> FIRST_HOST_EPOCH : 2)
#define ACCEPTS_MEMBERSHIP (LISTS_SERVER(self.membership, server_index) && \
  LISTS_SERVER(server.membership, server_index) && \
  (self.membership >= server.membership || !GUARD(membership_check)))

inline merge_log(target, source) {
  WHEN(GET_LAST_POSITION(source) > GET_LAST_POSITION(target), target = source)
}

proctype deliver_requests(byte host_index; byte server_index) {
  do
  :: d_step { !self.is_leading && ACCEPTS_MEMBERSHIP &&
              (server.promised_epoch < EPOCH || server.holder == host_index) ->
       server.promised_epoch = EPOCH;
       server.holder = host_index;
       merge_log(self.log, server.log);
       self.accepted = self.accepted | BIT(server_index) }
  :: d_step { self.is_leading && ACCEPTS_MEMBERSHIP && server.promised_epoch <= EPOCH ->
       server.promised_epoch = EPOCH;
       WHEN(EPOCH == 2, server.holder = host_index);
       merge_log(server.log, self.log);
       self.accepted = self.accepted | BIT(server_index) }
  od
}

proctype run_host(byte host_index) {
  do
  :: d_step { !self.is_leading && HAS_QUORUM(self.membership, self.accepted) ->
       assert(FIRST_HOST_EPOCH == 1 || !hosts[1 - host_index].is_leading);  /* An epoch has one leader. */
       COVER(recovery_after_replacement, self.membership == FINAL && !is_rolled_back && committed > 0);
       COVER(recovery_after_rollback, self.membership == FINAL && is_rolled_back && committed > 0);
       self.is_leading = true;
       self.accepted = 0;
       self.log = ADD_RECORD(self.log, EPOCH) }
  :: d_step { self.is_leading && HAS_QUORUM(self.membership, self.accepted) ->
       assert(HAS_PREFIX(self.log, committed) || HAS_PREFIX(committed, self.log));  /* No commit is lost. */
       COVER(commit_while_joint, self.membership == JOINT && committed == 0);
       committed = MAX(committed, self.log) }
  /* A poll starts again under a new membership, whereas a leader keeps its acknowledgements. */
  :: d_step { self.membership < stored_membership ->
       self.membership++;
       WHEN(!self.is_leading, self.accepted = 0; self.log = 0) }
  od
}

#define HAS_OLD_QUORUM (HAS_OLD_MAJORITY(old_servers) || (old_servers != 0 && !GUARD(old_quorum_first)))
#define CAN_UPDATE_SERVER (stored_membership == JOINT && HAS_OLD_QUORUM && server_index != 0)

inline set_joint_membership() {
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
       updated_servers = updated_servers | BIT(server_index) }
  /* A request whose reply is lost or late. */
  :: d_step { stored_membership >= JOINT && server_index != NEW_SERVER ->
       server.membership = JOINT }
  od
}

inline forget_replies() {
  old_servers = 0;
  updated_servers = 0;
  highest.promised_epoch = 1;
  highest.holder = NO_HOLDER;
  highest.log = 0
}

active proctype run_controller() {
  do
  :: d_step { stored_membership == INITIAL ->
       stored_membership = JOINT }
  :: d_step { HAS_BIT(updated_servers, NEW_SERVER) && HAS_NEW_MAJORITY(updated_servers) ->
       stored_membership = FINAL;
       forget_replies() }
  :: d_step { HAS_OLD_QUORUM ->
       stored_membership = FINAL;
       is_rolled_back = true;
       forget_replies() }
  /* The controller restarts. */
  :: d_step { forget_replies() }
  od
}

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
