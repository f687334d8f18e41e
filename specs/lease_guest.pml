/*
 * The run deadline of a guest, against a takeover that boots its replacement. Models
 * src/host/attachment/run_lease.cc, src/host/supervisor, and src/controller/vm/run_leases.cc.
 *
 * The property: the old copy is stopped when the replacement boots, and stays stopped.
 * Storage is one lease, as lease.pml and lease_quorum.pml justify. Each time value is the number of ticks left.
 * A frozen daemon is one that takes no step while ticks pass.
 */
#include "checks.pml"

#define STORAGE_LEASE 2
#define HOST_TIMEOUT 3
#define RESTART_TIMEOUT 5

mtype = { supervisor, lease_wait, host_timeout, renewal_from_send_time, exclusion, unbroken_extension,
          restart_limit, restart_keeps_lease, predecessor_check, inherited_lease, long_lease_record,
          long_record_retention, recovery_mark, reported_remainder, granted_lease };
mtype = { runs_without_storage, runs_without_controller, continues_after_stop, runs_without_daemon, takeover,
          failover_without_long_wait, long_lease_after_aborted_stop };
mtype = { idle, request, response };
mtype = { serving, stopping, exited, replaced };
mtype = { none, requested, fenced, booted };
mtype = { unknown_bound, short_bound, long_bound };

typedef Call {
  mtype phase = idle;
  byte age;       /* Ticks since the request was sent. */
  byte duration   /* The lease that the response grants. */
};

/* The old host. */
Call heartbeat, report;
mtype daemon_state = serving;
byte run_deadline = STORAGE_LEASE;
bit is_stopped;
/* No leader has seen a report of this process. */
bit is_new_process;

/* Storage, the controller and the new host. */
byte storage_lease = STORAGE_LEASE;
byte controller_timeout;
mtype takeover_state = none;
bit knows_takeover;
/* Host.run_lease_bound, as far as it is durable. */
mtype recorded_bound = short_bound;

inline end_call(call) {
  call.phase = idle;
  call.age = 0;
  call.duration = 0
}

#define GET_REMAINDER(call) \
  (GUARD(renewal_from_send_time) -> MAX(call.duration, call.age) - call.age : call.duration)

inline extend_deadline(call) {
  run_deadline = MAX(run_deadline, GET_REMAINDER(call));
  COVER(continues_after_stop, is_stopped && run_deadline > 0);
  is_stopped = is_stopped && run_deadline == 0
}

#define HAS_DAEMON (daemon_state == serving || daemon_state == stopping)

active proctype run_daemon() {
  do
  :: d_step { takeover_state == booted && !is_stopped -> assert(false) }

  :: d_step { HAS_DAEMON && heartbeat.phase == idle -> heartbeat.phase = request }
  :: d_step { HAS_DAEMON && report.phase == idle -> report.phase = request }
  :: d_step { heartbeat.phase == response -> extend_deadline(heartbeat); end_call(heartbeat) }
  :: d_step { report.phase == response ->
       if
       :: run_deadline > 0 || !GUARD(unbroken_extension) -> extend_deadline(report)
       :: else
       fi;
       end_call(report) }
  :: d_step { HAS_DAEMON && run_deadline == 0 && !GUARD(supervisor) -> is_stopped = true }
  /* A request or a response is lost. */
  :: d_step { end_call(heartbeat) }
  :: d_step { end_call(report) }

  /* A graceful restart. A DETACHED record would end the storage lease at once. */
  :: d_step { daemon_state == serving -> daemon_state = stopping; end_call(report) }
  /* The stop cannot flush, and serves again. The hold before that outlasts the timeout of a report. */
  :: d_step { daemon_state == stopping ->
       COVER(long_lease_after_aborted_stop, run_deadline > HOST_TIMEOUT);
       daemon_state = serving;
       end_call(report) }
  :: d_step { daemon_state == stopping ->
       daemon_state = exited;
       end_call(heartbeat);
       end_call(report);
       WHEN(!GUARD(restart_keeps_lease), storage_lease = 0) }
  /* The next report shortens the controller's timeout again. */
  :: d_step { daemon_state == exited ->
       daemon_state = serving;
       is_new_process = true;
       WHEN(run_deadline > STORAGE_LEASE && GUARD(restart_limit), run_deadline = STORAGE_LEASE) }
  /* A process with another data directory takes the name. It lacks the VM, and names no predecessor. */
  :: d_step { daemon_state == exited ->
       daemon_state = replaced;
       WHEN(!GUARD(predecessor_check), controller_timeout = 0) }
  od
}

inline elect_leader() {
  controller_timeout = (recorded_bound == short_bound || !GUARD(inherited_lease) -> HOST_TIMEOUT : RESTART_TIMEOUT)
}

active proctype run_cluster() {
  do
  :: d_step { heartbeat.phase == request && (takeover_state == none || takeover_state == requested) ->
       storage_lease = STORAGE_LEASE;
       heartbeat.phase = response;
       heartbeat.duration = STORAGE_LEASE }
  :: d_step { report.phase == request ->
       /* The report has the remainder of the leases that its process has received. */
       WHEN(is_new_process || (daemon_state == serving && (recorded_bound == unknown_bound || !GUARD(granted_lease))),
            controller_timeout = (!is_new_process && GUARD(reported_remainder) && GUARD(granted_lease) ->
                                  run_deadline : 0));
       is_new_process = false;
       report.duration = (daemon_state == stopping && (recorded_bound == long_bound || !GUARD(long_lease_record)) ->
                          RESTART_TIMEOUT : HOST_TIMEOUT);
       controller_timeout = MAX(controller_timeout, report.duration);
       WHEN(knows_takeover && GUARD(exclusion), report.duration = 0);
       report.phase = response }
  /* The host's record becomes durable at any time, or never. */
  :: d_step { daemon_state == stopping -> recorded_bound = long_bound }
  :: d_step { daemon_state == serving && (controller_timeout <= HOST_TIMEOUT || !GUARD(long_record_retention)) ->
       recorded_bound = short_bound }

  :: d_step { takeover_state == none && (controller_timeout == 0 || !GUARD(host_timeout)) ->
       takeover_state = requested;
       knows_takeover = true }
  :: d_step { takeover_state == requested -> takeover_state = fenced }
  :: d_step { takeover_state == fenced && (storage_lease == 0 || !GUARD(lease_wait)) ->
       COVER(takeover, true);
       takeover_state = booted }
  :: d_step { elect_leader(); COVER(failover_without_long_wait, controller_timeout < RESTART_TIMEOUT) }
  /* A lossy recovery of the catalog returns to an earlier record of the host, or forgets the takeover. */
  :: d_step { recorded_bound = (GUARD(recovery_mark) -> unknown_bound : short_bound); elect_leader() }
  :: d_step { takeover_state == booted -> knows_takeover = false }
  od
}

/* The drift margins are those of lease.pml, and also cover the supervisor's latency. */
active proctype advance_clocks() {
  do
  :: d_step {
       DECREMENT(storage_lease);
       DECREMENT(controller_timeout);
       DECREMENT(run_deadline);
       WHEN(heartbeat.phase != idle && heartbeat.age < STORAGE_LEASE, heartbeat.age++);
       WHEN(report.phase != idle && report.age < RESTART_TIMEOUT, report.age++);
       WHEN(run_deadline == 0 && GUARD(supervisor), is_stopped = true);
       COVER(runs_without_storage, !is_stopped && storage_lease == 0);
       COVER(runs_without_controller, !is_stopped && controller_timeout == 0);
       COVER(runs_without_daemon, daemon_state == exited && run_deadline > STORAGE_LEASE) }
  od
}
