#pragma once

#include <optional>

#include "host/group_life_cycle.h"
#include "host/request_holds.h"
#include "host/vm_calls.h"

namespace handoff::host {

// A reload leaves the dirty data in the cache's memory, so its steps neither hold requests nor flush.
enum class StopKind { kExit, kReload };

// A group's part of a graceful stop of the host: the revocable steps, after which the stop waits for no
// flush, and the record for the next process. Returned futures get a value even if this object is destroyed.
class GroupSuspension {
 public:
  GroupSuspension(const GroupLifeCycle& life_cycle, attachment::Attachment& attachment, RequestHolds& holds,
                  VmCalls& vm_calls)
      : life_cycle_(life_cycle), attachment_(attachment), holds_(holds), vm_calls_(vm_calls) {}
  ~GroupSuspension() { step_result_.set_value(true); }
  GroupSuspension(const GroupSuspension&) = delete;
  GroupSuspension& operator=(const GroupSuspension&) = delete;

  // The first step. It revokes an earlier second step, ends any handoff or change of disks, and completes one
  // flush while requests are served. Its value is true.
  Future<bool> flush_while_serving(StopKind kind);
  // The second step holds the requests and flushes. False means that it took longer than `timeout`.
  Future<bool> hold_requests_and_flush(StopKind kind, Duration timeout);
  bool is_step_running() const { return !step_.empty(); }

  // An upper bound of the size of this group's SuspendedGroup, or 0 if it has none.
  uint64_t get_max_record_size() const;
  // Whether a guest would outlive this process, and got no lease for a restart since flush_while_serving.
  bool needs_restart_lease() const;
  // Call it before the run lease is extended.
  void record_restart_lease();

  // Detaches the VM, and returns the record without its epoch and checkpoints. Returns nullopt if the VM
  // cannot outlive this process.
  std::optional<SuspendedGroup> detach_clients();
  // Call it after the last flush.
  void add_log_positions(SuspendedGroup& record) const;

 private:
  Future<bool> start_step(Task<bool> step);
  Task<bool> run_flush_step(StopKind kind);
  Task<bool> run_hold_step(StopKind kind, TimePoint deadline);
  // Of a Reopening group: the VM runs, and is not yet in the attachment.
  bool has_unadopted_vm() const;
  bool has_surviving_vm() const;

  const GroupLifeCycle& life_cycle_;
  attachment::Attachment& attachment_;
  RequestHolds& holds_;
  VmCalls& vm_calls_;
  bool has_restart_lease_ = false;
  Future<bool> step_result_;
  TaskScope step_;
};

}  // namespace handoff::host
