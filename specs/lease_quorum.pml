/*
 * A takeover waits for the owner's lease while a replica is replaced. Models get_lease_wait in
 * src/ownership/election.cc, LogLeader::has_lease and MembershipService::adopt_membership.
 *
 * One timer stands for both sides of a replica's lease, because lease.pml shows that the owner's ends first.
 */
#include "checks.pml"
#include "quorums.pml"

mtype = { lease_quorum, longest_wait, new_member_lease, copy_promise, membership_ends_renewal };
mtype = { takeover_waits, takeover_with_outdated_owner, lease_while_joint };

typedef Server {
  byte membership = INITIAL;
  bit is_fenced;
  byte lease;         /* Ticks for which the owner counts this server. */
  byte assumed_lease  /* Ticks left of the lease that a new member assumes. */
};

Server servers[SERVER_COUNT];
byte owner_membership = INITIAL;
byte takeover_membership = INITIAL;
byte fenced_servers;
byte unfenced_replies;  /* The servers that had no promise to report when they adopted the joint membership. */
byte takeover_wait;
hidden byte timer_index;

#define server servers[server_index]
#define GET_MASK(field, threshold) ((servers[0].field >= threshold) | (servers[1].field >= threshold) << 1 | \
  (servers[2].field >= threshold) << 2 | (servers[3].field >= threshold) << 3)
#define IS_ADDRESSED(number) \
  (LISTS_SERVER(number, server_index) && LISTS_SERVER(server.membership, server_index))
#define CAN_OWNER_SERVE \
  (GUARD(lease_quorum) -> HAS_QUORUM(owner_membership, GET_MASK(lease, 1)) : GET_MASK(lease, 1) != 0)
#define HAS_WON HAS_QUORUM(takeover_membership, fenced_servers)
#define IS_JOINT_ON_OLD_QUORUM HAS_OLD_MAJORITY(GET_MASK(membership, JOINT))

active [SERVER_COUNT] proctype run_server() {
  byte server_index = _pid;
  do
  :: d_step { IS_ADDRESSED(owner_membership) && !server.is_fenced &&
              (owner_membership >= server.membership || !GUARD(membership_ends_renewal)) ->
       server.lease = LEASE_DURATION;
       COVER(lease_while_joint, owner_membership == JOINT && CAN_OWNER_SERVE) }
  :: d_step { IS_ADDRESSED(takeover_membership) && takeover_membership >= server.membership && !HAS_WON ->
       server.is_fenced = true;
       fenced_servers = fenced_servers | BIT(server_index);
       takeover_wait = MAX((GUARD(longest_wait) -> takeover_wait : 0), MAX(server.lease, server.assumed_lease));
       COVER(takeover_waits, HAS_WON && CAN_OWNER_SERVE) }
  :: d_step { server.membership == INITIAL && stored_membership >= JOINT &&
              (server_index != NEW_SERVER || IS_JOINT_ON_OLD_QUORUM) ->
       server.membership = JOINT;
       if
       :: server_index == NEW_SERVER ->
          WHEN(GUARD(new_member_lease), server.assumed_lease = LEASE_DURATION);
          server.is_fenced = !HAS_OLD_MAJORITY(unfenced_replies) && GUARD(copy_promise)
       :: else ->
          WHEN(!server.is_fenced, unfenced_replies = unfenced_replies | BIT(server_index))
       fi }
  od
}

active proctype run_hosts() {
  do
  :: d_step { HAS_WON && takeover_wait == 0 ->
       assert(!CAN_OWNER_SERVE);
       COVER(takeover_with_outdated_owner, owner_membership == INITIAL && !HAS_OLD_MAJORITY(fenced_servers)) }
  :: d_step { owner_membership < stored_membership ->
       owner_membership++ }
  :: d_step { takeover_membership < stored_membership && !HAS_WON ->
       takeover_membership++;
       fenced_servers = 0;
       takeover_wait = 0 }
  od
}

active proctype run_controller() {
  stored_membership = JOINT;
  if
  :: d_step { servers[NEW_SERVER].membership == JOINT -> stored_membership = FINAL }
  :: d_step { IS_JOINT_ON_OLD_QUORUM -> stored_membership = FINAL; is_rolled_back = true }
  fi
}

active proctype advance_clocks() {
  do
  :: d_step {
       for (timer_index : 0 .. SERVER_COUNT - 1) {
         DECREMENT(servers[timer_index].lease);
         DECREMENT(servers[timer_index].assumed_lease)
       }
       DECREMENT(takeover_wait) }
  od
}
