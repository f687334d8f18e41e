/*
 * An external migration, in which libvirt and the two hosts all control the two QEMU processes. Models the resume gate
 * and its use in src/host/hypervisor/qemu/qemu_vm.cc.
 *
 * The handoff's outcome is one atomic decision, as ownership.pml justifies. Each host learns it at any later time.
 */
#include "checks.pml"

mtype = { source_gate, destination_gate, attach_before_copy, commit_at_gate, query_at_gate };
mtype = { confirmed_migration, abort_at_gate, lost_finish_reply, paused_migration };
/* QEMU. inactive: it has sent or loaded the whole guest, and its block nodes are inactive. */
mtype = { absent, incoming, running, stopped, inactive, killed };
/* libvirt's job. reply_lost: Finish was sent, and the source treats it as failed. */
mtype = { preparing, performing, finishing, confirming, failed, reply_lost };
mtype = { pending, committed, aborted };

typedef Copy {
  mtype state = absent;
  bit is_gate_closed;
  bit has_cont;  /* A cont command is pending. */
  bit has_query; /* For a paused domain, libvirt only queries the block devices. */
  bit has_resumed
};

Copy source, destination;
mtype job = preparing;
mtype outcome = pending;
bit is_attached;

active proctype run_migration() {
  d_step { source.state = running; source.is_gate_closed = GUARD(source_gate) }
  do
  :: d_step { source.has_resumed && destination.has_resumed -> assert(false) }
  /* Only a crash loses the guest. */
  :: d_step { (source.state == killed || outcome == committed) && destination.state == killed -> assert(false) }

  /* QEMU. The source's resumes by itself after a failure. */
  :: d_step { job == performing && source.state == running && !source.has_resumed -> source.state = stopped }
  :: d_step { source.state == stopped -> source.state = inactive }
  :: d_step { source.state == stopped -> source.state = running; source.has_resumed = true }
  :: d_step { source.state == inactive && destination.state == incoming -> destination.state = inactive }
  :: d_step { source.state == inactive && source.has_cont && !source.is_gate_closed ->
       source.state = running; source.has_resumed = true }
  :: d_step { destination.state == inactive && destination.has_cont && !destination.is_gate_closed ->
       destination.state = running; destination.has_resumed = true }

  /* libvirt. A job fails by virsh domjobabort, a lost connection or a restart of either libvirtd. */
  :: d_step { job == preparing && destination.state == absent -> destination.state = incoming }
  :: d_step { job == preparing && destination.state == incoming && (is_attached || !GUARD(attach_before_copy)) ->
       job = performing }
  :: d_step { job == performing && destination.state == inactive -> job = finishing; destination.has_cont = true }
  /* With --suspend, or for a paused domain, libvirt sends no cont. */
  :: d_step { job == performing && destination.state == inactive -> job = finishing; destination.has_query = true }
  :: d_step { job == finishing && destination.has_query && destination.state == inactive &&
              (!destination.is_gate_closed || !GUARD(query_at_gate)) ->
       COVER(paused_migration, outcome == committed); job = confirming }
  :: d_step { job == finishing && destination.state == running -> job = confirming }
  :: d_step { job == finishing -> job = reply_lost; source.has_cont = true }
  :: d_step { job == preparing || job == performing || (job == finishing && destination.state == killed) ->
       job = failed; source.has_cont = true }
  :: d_step { job == failed -> destination.state = killed }
  :: d_step { job == confirming -> COVER(confirmed_migration, outcome == committed); source.state = killed }

  /* The hosts. */
  :: d_step { outcome == pending && destination.state != absent && !is_attached ->
       is_attached = true; destination.is_gate_closed = GUARD(destination_gate) }
  :: d_step { outcome == pending && is_attached && source.state == inactive && destination.state == inactive &&
              (destination.has_cont || destination.has_query || !GUARD(commit_at_gate)) ->
       outcome = committed }
  :: d_step { outcome == pending -> COVER(abort_at_gate, destination.has_cont); outcome = aborted }
  :: d_step { outcome == committed -> destination.is_gate_closed = false }
  :: d_step { outcome == committed ->
       COVER(lost_finish_reply, source.has_cont && destination.has_resumed); source.state = killed }
  :: d_step { outcome == aborted -> source.is_gate_closed = false; source.has_cont = true }
  :: d_step { outcome == aborted -> destination.state = killed }
  od
}
