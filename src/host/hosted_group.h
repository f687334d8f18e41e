#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "host/console_archive.h"
#include "host/convergence_gate.h"
#include "host/group_closing.h"
#include "host/group_life_cycle.h"
#include "host/group_recorder.h"
#include "host/group_suspension.h"
#include "host/migration_history.h"
#include "host/vm_calls.h"

namespace handoff::host {

// The controller's answer to a report: it does not mark this host as down before end_time.
struct ControllerLease {
  TimePoint end_time;
  // The reported epochs of the groups that it does not restart elsewhere before then, by group ID.
  std::map<GroupId, Epoch> group_epochs;
  // When the report was collected, and HostReportResponse.confirmed_group_ids.
  TimePoint report_time;
  std::set<uint64_t> confirmed_group_ids;
  // It has the length of host_restart_timeout.
  bool is_for_restart = false;
};

// One group on this host: from an open or an incoming handoff, through ownership, to a close, an outgoing
// handoff or the loss of ownership. One task performs the work of the states in sequence; the methods only
// request it. Returned futures get a value even if this object is destroyed.
class HostedGroup {
 public:
  // `destroy` must destroy this object. It is called from the group's own task when its life cycle ends.
  HostedGroup(const attachment::Environment& environment, MigrationHistory& history, ConsoleArchive& consoles,
              RecordStore* record_store, const wire::GroupLayout& layout, AttachmentId attachment_id,
              std::function<void()> destroy);
  ~HostedGroup();
  HostedGroup(const HostedGroup&) = delete;
  HostedGroup& operator=(const HostedGroup&) = delete;

  // A new group needs exactly one of these three calls, or receive_handoff.
  void open_as_owner(wire::OpenGroupRequest request);
  void open_as_incoming();
  void open_suspended(SuspendedGroup suspended);
  // Adopts the VM and reacquires the disks of open_suspended, which are untouched until then.
  void resume_suspended();
  Future<Result<>> get_open_result() const { return opened_; }
  // Present if libvirt boots or has booted the VM.
  const std::optional<hypervisor::ExternalStart>& get_external_start() const { return external_start_; }

  // Precondition: the group is new or Incoming.
  void receive_handoff(wire::PrepareRequest request);
  Result<> start_handoff(wire::StartMigrationRequest request);
  // Succeeds at once if the group has the disks of change.layout.
  void request_disk_change(const DiskChange& change);
  // Ends any handoff, stops the VM, flushes and detaches. The result is an error if ownership was lost first.
  Future<Result<wire::CloseGroupResponse>> request_close();
  // Like request_close, but leaves the VM running if its driver allows that. The value is nullopt if there is
  // nothing for the next incarnation to reopen. Precondition: the steps of GroupSuspension have succeeded.
  Future<std::optional<SuspendedGroup>> request_suspend();

  void update_record() const { recorder_.update_record(); }
  Result<> refresh_record() const { return recorder_.refresh_record(); }
  void record_controller_lease(const ControllerLease& lease);
  // Also permits convergence. It writes nothing back unless the group is idle or prepares a handoff.
  void start_early_writeback(std::shared_ptr<BandwidthLimiter> limiter);

  // Whether the group is owned, and neither migrates, changes its disks nor closes.
  bool is_idle_owner() const {
    return life_cycle_.is_in<group_state::Owned>() && !life_cycle_.is_end_requested();
  }
  wire::GroupStatus get_status() const;
  ownership::IoStall describe_io_stall() const;
  // Precondition: the group has a VM.
  wire::GroupLoad get_load() const;
  // Null without such a handoff in progress.
  migration::IncomingMigration* get_incoming() const { return life_cycle_.get_incoming(); }
  migration::OutgoingMigration* get_outgoing() const { return life_cycle_.get_outgoing(); }

  // Of the outgoing handoff in progress, which may be one that the previous daemon has left undecided.
  std::optional<wire::MigrationStatus> get_migration_status() const;

  const GroupLifeCycle& get_life_cycle() const { return life_cycle_; }
  attachment::Attachment& get_attachment() { return attachment_; }
  VmCalls& get_vm_calls() { return vm_calls_; }
  ConvergenceGate& get_convergence_gate() { return convergence_gate_; }
  GroupClosing& get_closing() { return closing_; }
  GroupSuspension& get_suspension() { return suspension_; }

 private:
  // The result of the last change of disks, for the repetitions of its request.
  struct RemovedLogs {
    uint64_t generation = 0;
    ownership::FinalPositions ends;
  };

  Epoch get_epoch() const;
  void request_end(EndRequest request);
  Task<Result<>> acquire_disks(const wire::OpenGroupRequest& request);
  Task<Result<>> acquire_and_boot(wire::OpenGroupRequest request);
  Task<Result<>> adopt_vm();
  Task<Result<>> reopen_after_adoption(Future<Result<>> adopted);
  Task<Result<>> reacquire_beside_adoption(Future<Result<>> adopted);
  Task<> repeat_revocation();
  Task<Result<>> reacquire_disks(Task<Result<>> reacquisition);
  void end_interrupted_handoff(const Result<>& reacquired);
  void start_serving();
  Task<> run_open(Task<Result<>> open);
  Task<> run_incoming();
  Task<> serve_as_owner();
  // These two fail if the ownership has ended.
  Task<Result<>> run_outgoing();
  Task<Result<>> run_disk_change(DiskChange change);
  void finish_disk_change(const DiskChange& change);
  Task<> watch_ownership();
  Task<> watch_vm();
  Task<> cancel_handoff_without_leases();
  void cancel_vm_tasks();
  Task<> stop_clients();
  Task<Result<>> close_attachment();
  void finish_suspension(std::optional<SuspendedGroup> suspended);
  Task<> suspend_attachment();
  Task<> suspend_reopening();
  // These may destroy this object: the caller must return without using any member.
  void end_incoming(Error cause);
  void end_life_cycle(Error cause);

  Runtime& runtime_;
  MigrationHistory& history_;
  ConsoleArchive& consoles_;
  std::function<void()> destroy_;
  GroupId group_id_;
  std::optional<hypervisor::ExternalStart> external_start_;
  std::optional<hypervisor::VmExit> vm_exit_;
  // Why the cache has not kept the disks of a live record.
  Result<> restoration_;
  RemovedLogs removed_logs_;
  Condition transition_requested_;
  Future<Result<>> opened_;
  Future<std::optional<SuspendedGroup>> suspended_;
  Future<Result<wire::CloseGroupResponse>> closed_;
  attachment::Attachment attachment_;
  ConvergenceGate convergence_gate_{attachment_};
  GroupLifeCycle life_cycle_;
  RequestHolds holds_{attachment_.get_access()};
  VmCalls vm_calls_{life_cycle_, attachment_, group_id_};
  GroupClosing closing_{life_cycle_, attachment_, holds_};
  GroupSuspension suspension_{life_cycle_, attachment_, holds_, vm_calls_};
  GroupRecorder recorder_;
  TaskScope vm_watch_;
  TaskScope ownership_watch_;
  TaskScope main_task_;
};

}  // namespace handoff::host
