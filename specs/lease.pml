/*
 * The lease between an owner and one replica, with clocks, message delay and loss, and server restarts.
 * Models src/storage_client/lease.cc and src/storage/replica/{lease_table,replica}.cc.
 *
 * The property: the owner stops counting the replica no later than the replica believes it does.
 * With IS_VIRTUAL, the owner's clock can stop. The property is then that the replica confirms a guest's request
 * only if it was not yet fenced when that request arrived.
 * Each time value is the number of ticks left. A frozen process is one that takes no step while ticks pass.
 */
#include "checks.pml"

/* The owner's clock loses up to 1 tick against the server's in LEASE_DURATION ticks. */
#define DRIFT_MARGIN 1
#ifndef IS_VIRTUAL
#define IS_VIRTUAL 0
#endif

mtype = { drift_margin, renewal_from_send_time, change_check, change_count, change_retention,
          unknown_generation, restart_lease };
mtype = { heartbeat_renews, lease_outlives_fence, renewal_after_restart };
mtype = { later_heartbeat, renewable_lease, confirmed_request };
mtype = { idle, request, response };

typedef Call {
  mtype phase = idle;
  byte validity;  /* What is left of a lease that started when the request was sent. */
  bit is_changed  /* Heartbeat: the response lists the log. Append: one such response has arrived since. */
};

/* The owner. */
Call append, heartbeat;
byte owner_lease;
byte drift_interval;
bit is_renewable;
/* A guest's request waits, a heartbeat was sent after it arrived, and that heartbeat was answered. */
bit has_guest_request, has_later_heartbeat, has_later_answer;
bit was_fenced_at_arrival;  /* For checking only. */

/* The replica. */
byte replica_lease;
bit is_renewing;
bit is_fenced;    /* It rejects the owner's appends, because of a higher epoch or membership. */
bit has_change;   /* The generation that the owner has applied is outdated or unknown. */
bit is_response_current;
bit has_restarted;

inline send_request(call) {
  call.phase = request;
  call.validity = LEASE_DURATION - (GUARD(drift_margin) -> DRIFT_MARGIN : 0)
}

inline end_call(call) {
  call.phase = idle;
  call.validity = 0;
  call.is_changed = false
}

inline renew_lease(call) {
  owner_lease = MAX(owner_lease,
                    (GUARD(renewal_from_send_time) -> call.validity : LEASE_DURATION - DRIFT_MARGIN))
}

inline stop_renewals(is_reported) {
  WHEN(is_reported, has_change = true; is_response_current = false);
  is_renewing = false
}

active proctype run_owner() {
  do
  :: d_step { !IS_VIRTUAL && owner_lease > replica_lease -> assert(false) }

  :: d_step { IS_VIRTUAL && !has_guest_request ->
       has_guest_request = true;
       has_later_heartbeat = !GUARD(later_heartbeat);
       was_fenced_at_arrival = is_fenced }
  :: d_step { has_later_answer && owner_lease > 0 && (is_renewable || !GUARD(renewable_lease)) ->
       assert(!was_fenced_at_arrival);
       COVER(confirmed_request, true);
       has_guest_request = false;
       has_later_heartbeat = false;
       has_later_answer = false }

  :: d_step { append.phase == idle -> send_request(append) }
  :: d_step { append.phase == response ->
       renew_lease(append);
       is_renewable = is_renewable || !append.is_changed || !GUARD(change_count);
       end_call(append) }

  :: d_step { heartbeat.phase == idle -> send_request(heartbeat); has_later_heartbeat = has_guest_request }
  :: d_step { heartbeat.phase == response ->
       WHEN(is_response_current, has_change = false);
       WHEN(heartbeat.is_changed && GUARD(change_check),
            is_renewable = false; append.is_changed = append.phase != idle);
       COVER(heartbeat_renews, is_renewable && heartbeat.validity > owner_lease);
       COVER(renewal_after_restart, is_renewable && is_renewing && has_restarted);
       WHEN(is_renewable, renew_lease(heartbeat));
       has_later_answer = has_later_answer || has_later_heartbeat;
       end_call(heartbeat) }

  /* A request or a response is lost. */
  :: d_step { end_call(append) }
  :: d_step { end_call(heartbeat) }
  od
}

active proctype run_replica() {
  do
  /* Unless a request is pending, this is a late duplicate. */
  :: d_step { !is_fenced ->
       replica_lease = LEASE_DURATION;
       is_renewing = true;
       WHEN(append.phase == request, append.phase = response) }
  :: d_step { heartbeat.phase == request ->
       WHEN(is_renewing, replica_lease = LEASE_DURATION);
       heartbeat.phase = response;
       heartbeat.is_changed = has_change;
       is_response_current = true;
       WHEN(!GUARD(change_retention), has_change = false) }
  :: d_step { !is_fenced ->
       COVER(lease_outlives_fence, owner_lease > 0);
       is_fenced = true;
       stop_renewals(is_renewing) }
  /* A restart loses the lease table. */
  :: d_step {
       has_restarted = true;
       replica_lease = (GUARD(restart_lease) -> LEASE_DURATION : 0);
       stop_renewals(GUARD(unknown_generation)) }
  od
}

active proctype advance_clocks() {
  do
  :: d_step {
       DECREMENT(replica_lease);
       DECREMENT(drift_interval);
       DECREMENT(owner_lease);
       DECREMENT(append.validity);
       DECREMENT(heartbeat.validity) }
  :: d_step { drift_interval == 0 || IS_VIRTUAL ->
       DECREMENT(replica_lease);
       drift_interval = LEASE_DURATION - 1 }
  od
}
