#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/common/scope_exit.h"
#include "host/console_archive.h"
#include "host/directory/clean_stop.pb.h"
#include "host/migration/incoming_migration.h"
#include "host/migration/outgoing_migration.h"
#include "host/migration_history.h"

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

// The life cycle of one group on this host: from an open or an incoming handoff, through ownership, to a
// close, an outgoing handoff or the loss of ownership. One task performs the transitions in sequence;
// the methods only request them. Returned futures get a value even if this object is destroyed.
class HostedGroup {
 public:
  // `destroy` must destroy this object. It is called from the group's own task when its life cycle ends.
  HostedGroup(const attachment::Environment& environment, MigrationHistory& history, ConsoleArchive& consoles,
              const wire::GroupLayout& layout, AttachmentId attachment_id, std::function<void()> destroy);
  ~HostedGroup();
  HostedGroup(const HostedGroup&) = delete;
  HostedGroup& operator=(const HostedGroup&) = delete;

  // A new group needs exactly one of these three calls, or receive_handoff.
  void open_as_owner(wire::OpenGroupRequest request);
  void open_as_incoming();
  void open_suspended(SuspendedGroup suspended);
<<<<<<< released
  // Adopts the VM and reacquires the disks of open_suspended, which are untouched until then.
  void resume_suspended();
||||||| 3101ec1
=======
  // After open_suspended: delays handoffs while the guest may be waiting to reconnect a disk, because it
  // could not stop before then. Calls on_reconnection when one has reconnected.
  void watch_reconnection(Duration outage_duration, std::function<void()> on_reconnection);
>>>>>>> f59c5a9

  // Precondition: the group is new or INCOMING, and has no incoming migration.
  void receive_handoff(wire::PrepareRequest request);
  Result<> start_handoff(wire::StartMigrationRequest request);
  // Implements ReplaceDisksRequest. The clean blocks of the disks' overlays leave the cache.
  Future<Result<>> request_disk_change(wire::GroupLayout layout);
  // Ends any handoff, stops the VM, flushes and detaches.
  // The result is an error if ownership was lost first.
  Future<Result<wire::CloseGroupResponse>> request_close();
  // Lets a close drop the unflushed writes that a full pool refuses. Otherwise dirty data is never dropped.
  void allow_discard_if_full() { should_discard_if_full_ = true; }
  // Two steps before request_suspend, which make sure that it waits for no flush. Neither closes an export.
  // The first ends any handoff and completes one flush while requests are served. Its value is true.
  Future<bool> flush_while_serving();
  // Holds the requests until release_requests, and flushes. False means that it took longer than `timeout`.
  Future<bool> hold_requests_and_flush(Duration timeout);
  void release_requests();
  // An upper bound of the size of this group's SuspendedGroup, or 0 if it has none.
  uint64_t get_max_suspended_size() const;
  // Whether a guest would outlive this process, and got no lease for a restart since flush_while_serving.
  bool needs_restart_lease() const;
  // Like request_close, but leaves the VM running if its driver allows that.
  // The value is nullopt if there is nothing for the next incarnation to reopen.
  Future<std::optional<SuspendedGroup>> request_suspend();

  void record_controller_lease(const ControllerLease& lease);

  Future<Result<>> get_open_result() const { return opened_; }
<<<<<<< released
  // Why a close or its preparation has not finished.
  const Error& get_close_obstacle() const { return close_obstacle_; }
  // True for a standalone disk, whose exports a close removes irrevocably, unless prepare_close has just
  // succeeded.
  bool needs_close_preparation() const;
  // Precondition: needs_close_preparation(). Flushes while requests are served, and
  // waits for a quorum of every log. It then holds the requests and flushes the rest. kNoSpace if a full
  // server refuses the dirty data. Concurrent calls share the result. The disk is served again unless
  // request_close follows a success soon, or another call follows `deadline` soon.
  Future<Result<>> prepare_close(TimePoint deadline);
||||||| 3101ec1
  // Why a close has not finished.
  const Error& get_close_obstacle() const { return close_obstacle_; }
  // kNoSpace if this is an owned standalone disk whose dirty data a full server would refuse. The future gets
  // no value if the group closes meanwhile.
  Future<Result<>> check_free_space();
=======
  // Why a close has not finished.
  const Error& get_close_error() const { return close_error_; }
  // kNoSpace if this is an owned standalone disk whose dirty data a full server would refuse. The future gets
  // no value if the group closes meanwhile.
  Future<Result<>> check_free_space();
>>>>>>> f59c5a9

  // Makes a later handoff wait with its writeback for one of the next two calls.
  void defer_convergence();
  // Writes back what is dirty now, within `limiter`. A handoff's convergence or a close cancels it.
  void start_early_writeback(std::shared_ptr<BandwidthLimiter> limiter);
  void stop_early_writeback();
  bool is_writing_back_early() const { return !early_writeback_.empty(); }
  // Whether the group is owned, and neither migrates, changes its disks nor closes.
  bool is_idle_owner() const {
    return state_ == wire::GROUP_STATE_OWNED && !outgoing_ && !disk_change_ && !is_close_requested_;
  }

  wire::GroupState get_state() const { return state_; }
  bool has_disk_sizes(const wire::GroupLayout& layout) const;
  wire::GroupStatus get_status() const;
<<<<<<< released
  replication::IoStall describe_io_stall() const;
||||||| 3101ec1
=======
  // Precondition: the group has a VM.
  wire::GroupLoad get_load() const;
>>>>>>> f59c5a9
  wire::OpenGroupRequest get_definition() const;
  attachment::Attachment& get_attachment() { return attachment_; }
  // Null without such a handoff in progress.
  migration::IncomingMigration* get_incoming() const { return incoming_.get(); }
  migration::OutgoingMigration* get_outgoing() const { return outgoing_.get(); }

  // The result is kUnavailable if the VM is destroyed during the call, or its disks are being reacquired.
  template <typename T>
  Future<Result<T>> call_vm(std::function<Task<Result<T>>(hypervisor::VirtualMachine&)> function) {
    if (state_ == wire::GROUP_STATE_OWNED && attachment_.get_vm() != nullptr) {
      return spawn_call<T>(
          [this, function = std::move(function)] { return function(*attachment_.get_vm()); });
    }
    Future<Result<T>> result;
    result.set_value(make_error(reopened_ ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
                                "the group has no running VM: group_id={}", group_id_));
    return result;
  }

 private:
<<<<<<< released
  // Runs `function` in vm_tasks_. A cancellation results in kUnavailable.
  template <typename T>
  Future<Result<T>> spawn_call(std::function<Task<Result<T>>()> function) {
    Future<Result<T>> result;
    vm_tasks_.spawn([this, result, function = std::move(function)]() -> Task<> {
      const ScopeExit fail_if_cancelled([&] { result.set_value(make_cancellation_error()); });
      result.set_value(co_await function());
    });
    return result;
  }
  Failure make_cancellation_error() const;
  Task<Result<>> run_close_preparation();
  Task<Result<>> flush_until_held_and_clean();
  Task<Result<>> flush_and_reach_quorum();
  void end_close_hold();
  Task<Result<>> acquire_disks(const wire::OpenGroupRequest& request);
  Task<Result<>> acquire_and_boot(wire::OpenGroupRequest request);
  Task<Result<>> reacquire_and_adopt();
||||||| 3101ec1
  Task<Result<>> acquire_and_boot(wire::OpenGroupRequest request,
                                  std::shared_ptr<const CommandDeadline> deadline);
  Task<Result<>> reacquire_and_adopt(SuspendedGroup suspended);
=======
  struct DiskChange {
    wire::GroupLayout layout;
    Future<Result<>> result;
  };

  Task<Result<>> acquire_and_boot(wire::OpenGroupRequest request,
                                  std::shared_ptr<const CommandDeadline> deadline);
  Task<Result<>> reacquire_and_adopt(SuspendedGroup suspended);
>>>>>>> f59c5a9
  void start_serving();
  void permit_convergence();
  Task<> prepare_convergence();
  Task<> run_open(Task<Result<>> open);
  Task<> run_incoming();
  Task<> serve_as_owner();
  Task<Result<>> change_disks();
  Task<Result<>> quiesce_and_flush();
  Task<> watch_ownership();
  Task<> watch_vm();
  Task<> cancel_handoff_without_leases();
  // Returns an error 5 s after request_suspend.
  Task<Result<>> fail_after_stop();
  Future<bool> start_stop_step(Task<bool> step);
  uint64_t get_epoch() const;
  // Whether the cache may have dirty data.
  bool has_served() const { return !ownership_watch_.empty() && !incoming_; }
  bool has_surviving_vm() const;
  Task<> stop_clients();
  // Returns false if the unflushed writes were discarded on request.
  Task<bool> stop_clients_and_flush();
  Task<Result<>> close_attachment();
  Task<> suspend_attachment();
  Task<> suspend_reopened();
  std::optional<SuspendedGroup> suspend_clients();
  // These may destroy this object: the caller must return without using any member.
  void end_incoming(Error cause);
  void end_life_cycle(Error cause);

  Runtime& runtime_;
  MigrationHistory& history_;
  ConsoleArchive& consoles_;
  std::function<void()> destroy_;
  GroupId group_id_;
  wire::GroupState state_ = wire::GROUP_STATE_OPENING;
  // The incoming exports were requested by an operator, so they outlive a failed handoff.
  bool has_incoming_clients_ = false;
  bool is_close_requested_ = false;
  bool is_suspend_requested_ = false;
  bool should_discard_if_full_ = false;
<<<<<<< released
  bool has_restart_lease_ = false;
  bool is_held_for_stop_ = false;
  bool is_held_for_close_ = false;
  bool is_prepared_for_close_ = false;
  TimePoint close_preparation_deadline_;
  // Set until a suspended group has reacquired its disks. It has served no request yet.
  std::optional<SuspendedGroup> reopened_;
  TimePoint open_time_ = get_time();
  // The VM of reopened_ runs, and is not yet in attachment_.
  bool has_unadopted_vm_ = false;
||||||| 3101ec1
  // A suspended group waits for storage, and has served no request yet.
  bool is_reacquiring_ = false;
=======
  // A suspended group, or one with new disks, waits for storage and has no dirty data.
  bool is_reacquiring_ = false;
>>>>>>> f59c5a9
  std::optional<hypervisor::VmExit> vm_exit_;
  Error close_error_{ErrorCode::kTimeout, "storage has not committed the remaining writes"};
  std::optional<DiskChange> disk_change_;
  Condition transition_requested_;
  Future<bool> host_stopping_;
  Future<bool> stop_step_result_;
  Future<Result<>> opened_;
  Future<std::optional<SuspendedGroup>> suspended_;
<<<<<<< released
  std::optional<Future<Result<>>> close_preparation_;
  Future<Result<wire::CloseGroupResponse>> closed_;
||||||| 3101ec1
  Future<Result<>> closed_;
=======
  Future<Result<>> closed_;
  // Present while convergence is deferred.
  std::optional<Future<bool>> convergence_permitted_;
  // Present after watch_reconnection.
  std::optional<Future<bool>> reconnected_;
>>>>>>> f59c5a9
  attachment::Attachment attachment_;
  std::unique_ptr<migration::IncomingMigration> incoming_;
  std::unique_ptr<migration::OutgoingMigration> outgoing_;
  // Calls on the VM and the disks, which must end before a close.
  TaskScope vm_tasks_;
<<<<<<< released
  TaskScope stop_step_;
||||||| 3101ec1
=======
  TaskScope early_writeback_;
  TaskScope reconnection_watch_;
>>>>>>> f59c5a9
  TaskScope ownership_watch_;
  TaskScope life_cycle_;
};

}  // namespace handoff::host
