/*
 * The run deadline of a guest, against a takeover that boots its replacement. Models
 * src/host/attachment/run_lease.cc, src/host/supervisor, and src/controller/host/run_leases.cc.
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
          restart_limit, restart_keeps_lease, predecessor_check, inherited_lease };
mtype = { runs_without_storage, runs_without_controller, continues_after_stop, runs_without_daemon, takeover };
mtype = { idle, request, response };
mtype = { serving, stopping, exited, replaced };
mtype = { none, requested, fenced, booted };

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

/* Storage, the controller and the new host. */
byte storage_lease = STORAGE_LEASE;
byte controller_timeout;
mtype takeover_state = none;
bit knows_takeover;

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
  :: d_step { daemon_state == stopping ->
       daemon_state = exited;
       end_call(heartbeat);
       end_call(report);
       WHEN(!GUARD(restart_keeps_lease), storage_lease = 0) }
  /* The next report shortens the controller's timeout again. */
  :: d_step { daemon_state == exited ->
       daemon_state = serving;
       WHEN(run_deadline > STORAGE_LEASE && GUARD(restart_limit), run_deadline = STORAGE_LEASE) }
  /* A process with another data directory takes the name. It lacks the VM, and names no predecessor. */
  :: d_step { daemon_state == exited ->
       daemon_state = replaced;
       WHEN(!GUARD(predecessor_check), controller_timeout = 0) }
  od
}

active proctype run_cluster() {
  do
  :: d_step { heartbeat.phase == request && (takeover_state == none || takeover_state == requested) ->
       storage_lease = STORAGE_LEASE;
       heartbeat.phase = response;
       heartbeat.duration = STORAGE_LEASE }
  :: d_step { report.phase == request ->
       controller_timeout = (daemon_state == stopping -> RESTART_TIMEOUT : HOST_TIMEOUT);
       report.phase = response;
       report.duration = (knows_takeover && GUARD(exclusion) -> 0 : controller_timeout) }

  :: d_step { takeover_state == none && (controller_timeout == 0 || !GUARD(host_timeout)) ->
       takeover_state = requested;
       knows_takeover = true }
  :: d_step { takeover_state == requested -> takeover_state = fenced }
  :: d_step { takeover_state == fenced && (storage_lease == 0 || !GUARD(lease_wait)) ->
       COVER(takeover, true);
       takeover_state = booted }
  /* A new leader does not know whether a restart was announced, because etcd may have been restored. */
  :: d_step { controller_timeout = (GUARD(inherited_lease) -> RESTART_TIMEOUT : HOST_TIMEOUT) }
  /* etcd is restored from a backup that precedes the takeover. */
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
