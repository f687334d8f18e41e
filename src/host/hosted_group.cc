#include "host/hosted_group.h"

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "base/io/race.h"

namespace handoff::host {
namespace {

using attachment::AccessMode;

constexpr Duration kAcquireTimeout = 15s;
constexpr Duration kSuspendDetachTimeout = 5s;
<<<<<<< released
// The controller repeats a close until it has begun.
constexpr Duration kCloseRepetitionTimeout = 5s;
// Below the time after which the host answers a close.
constexpr Duration kCleanDetachTimeout = 15s;
||||||| 3101ec1
=======
// QEMU doubles the interval between its attempts to reconnect from the first value to the second.
constexpr Duration kMinReconnectInterval = 1s;
constexpr Duration kMaxReconnectInterval = 16s;
constexpr Duration kReconnectPollInterval = 20ms;
>>>>>>> f59c5a9
constexpr Duration kFlushRetryInterval = 500ms;
<<<<<<< released
constexpr Duration kHandoffPollInterval = 5ms;
// A reacquisition that takes longer is reported as a stall, even if every server answers.
constexpr Duration kReacquisitionStallTimeout = 5s;
// For the scalar fields of a SuspendedGroup, and for memberships that grow during the stop.
constexpr uint64_t kSuspendedSizeMargin = kKiB;
constexpr char kUncommittedWritesReason[] = "storage has not committed the remaining writes";
constexpr char kStopReason[] = "the host is stopping";
||||||| 3101ec1
=======
// Of a change of disks: the writeback while requests are served, and the flush while they wait.
constexpr Duration kWritebackTimeout = 1min;
constexpr Duration kQuiesceTimeout = 10s;
>>>>>>> f59c5a9

}  // namespace

HostedGroup::HostedGroup(const attachment::Environment& environment, MigrationHistory& history,
                         ConsoleArchive& consoles, const wire::GroupLayout& layout,
                         AttachmentId attachment_id, std::function<void()> destroy)
    : runtime_(environment.runtime),
      history_(history),
      consoles_(consoles),
      destroy_(std::move(destroy)),
      group_id_(layout.group_id()),
      attachment_(environment, layout, attachment_id) {}

HostedGroup::~HostedGroup() {
  opened_.set_value(make_error(ErrorCode::kUnavailable, "the host is stopping"));
<<<<<<< released
  stop_step_result_.set_value(true);
||||||| 3101ec1
=======
  if (disk_change_) {
    disk_change_->result.set_value(make_error(ErrorCode::kUnavailable, "the host no longer has the disks"));
  }
>>>>>>> f59c5a9
  suspended_.set_value(std::nullopt);
  closed_.set_value({});
}

void HostedGroup::open_as_owner(wire::OpenGroupRequest request) {
  life_cycle_.spawn(run_open(race_tasks(acquire_and_boot(std::move(request)), fail_after_stop())));
}

void HostedGroup::open_suspended(SuspendedGroup suspended) {
  if (suspended.definition().mode() == wire::OPEN_MODE_INCOMING) {
    return open_as_incoming();
  }
  attachment_.get_run_lease().inherit_deadline(TimePoint(Duration(suspended.run_deadline_ns())));
  has_unadopted_vm_ = suspended.definition().has_vm();
  reopened_ = std::move(suspended);
}

void HostedGroup::resume_suspended() {
  if (reopened_) {
    life_cycle_.spawn(run_open(reacquire_and_adopt()));
  }
}

// An idle disk reconnects only at its next request, so the wait ends after the longest possible interval.
void HostedGroup::watch_reconnection(Duration outage_duration, std::function<void()> on_reconnection) {
  const TimePoint deadline =
      get_time() + std::min(outage_duration, kMaxReconnectInterval) + kMinReconnectInterval;
  reconnected_.emplace();
  reconnection_watch_.spawn([this, deadline, notify = std::move(on_reconnection)]() -> Task<> {
    for (size_t count = attachment_.count_unconnected_disks(); count > 0 && get_time() < deadline;) {
      co_await sleep_for(kReconnectPollInterval);
      if (const size_t previous_count = std::exchange(count, attachment_.count_unconnected_disks());
          count < previous_count) {
        notify();
      }
    }
    reconnected_->set_value(true);
  });
}

void HostedGroup::open_as_incoming() {
  has_incoming_clients_ = true;
  state_ = wire::GROUP_STATE_INCOMING;
  attachment_.get_access().set_mode(AccessMode::kIncoming);
  opened_.set_value({});
}

void HostedGroup::receive_handoff(wire::PrepareRequest request) {
  state_ = wire::GROUP_STATE_INCOMING;
  attachment_.get_access().set_mode(AccessMode::kIncoming);
  attachment_.get_ownership().update_layout(request.layout());
  incoming_ = std::make_unique<migration::IncomingMigration>(runtime_, attachment_, std::move(request));
  life_cycle_.spawn(run_incoming());
}

Result<> HostedGroup::start_handoff(wire::StartMigrationRequest request) {
  if (!is_idle_owner() || vm_exit_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the group is not running here, or is already migrating: group_id={}", group_id_);
  }
  if (is_held_for_close_) {
    vm_tasks_.cancel_all();
    end_close_hold();
  }
  attachment_.get_ownership().update_layout(request.layout());
  outgoing_ = std::make_unique<migration::OutgoingMigration>(
      runtime_, attachment_, std::move(request), std::bind_front(&HostedGroup::prepare_convergence, this));
  transition_requested_.notify_all();
  return {};
}

<<<<<<< released
Future<Result<wire::CloseGroupResponse>> HostedGroup::request_close() {
||||||| 3101ec1
Future<Result<>> HostedGroup::request_close() {
=======
Future<Result<>> HostedGroup::request_disk_change(wire::GroupLayout layout) {
  Future<Result<>> result;
  if (is_idle_owner()) {
    disk_change_ = {std::move(layout), result};
    transition_requested_.notify_all();
  } else {
    result.set_value(
        make_error(ErrorCode::kFailedPrecondition,
                   "the group is not owned here, or is migrating, closing or changing its disks: group_id={}",
                   group_id_));
  }
  return result;
}

Future<Result<>> HostedGroup::request_close() {
>>>>>>> f59c5a9
  is_close_requested_ = true;
  stop_early_writeback();
  transition_requested_.notify_all();
  const Error cause{ErrorCode::kCancelled, is_suspend_requested_ ? kStopReason : "the disks were detached"};
  if (reopened_) {
    state_ = wire::GROUP_STATE_CLOSING;
  } else if (outgoing_) {
    outgoing_->cancel(cause.message);
  } else if (incoming_) {
    incoming_->request_abort(cause);
  } else if (state_ == wire::GROUP_STATE_INCOMING) {
    state_ = wire::GROUP_STATE_CLOSING;
    life_cycle_.spawn([this, cause]() -> Task<> { co_return end_life_cycle(cause); });
  }
  return closed_;
}

Future<bool> HostedGroup::start_stop_step(Task<bool> step) {
  stop_step_result_ = {};
  stop_step_.spawn([result = stop_step_result_, task = std::move(step)]() mutable -> Task<> {
    result.set_value(co_await task);
  });
  return stop_step_result_;
}

Future<bool> HostedGroup::flush_while_serving() {
  has_restart_lease_ = false;
  return start_stop_step([](HostedGroup& group) -> Task<bool> {
    while (group.outgoing_ || group.incoming_) {
      if (group.outgoing_) {
        group.outgoing_->cancel(kStopReason);
      } else {
        group.incoming_->request_abort({ErrorCode::kCancelled, kStopReason});
      }
      co_await sleep_for(kHandoffPollInterval);
    }
    while (group.has_served() && !co_await group.attachment_.get_disks().flush()) {
      co_await sleep_for(kFlushRetryInterval);
    }
    co_return true;
  }(*this));
}

Future<bool> HostedGroup::hold_requests_and_flush(Duration timeout) {
  return start_stop_step([](HostedGroup& group, Duration flush_timeout) -> Task<bool> {
    if (group.outgoing_ || group.incoming_) {
      co_return false;
    }
    if (!group.has_served()) {
      co_return true;
    }
    group.is_held_for_stop_ = true;
    group.attachment_.get_access().set_mode(AccessMode::kHeld);
    // A write that started before the hold may complete during a flush.
    attachment::DiskSet& disks = group.attachment_.get_disks();
    const TimePoint deadline = get_time() + flush_timeout;
    while (get_time() < deadline &&
           co_await run_with_timeout(disks.flush(), deadline - get_time(), "flush")) {
      if (disks.get_writeback_status().dirty_bytes == 0) {
        co_return true;
      }
    }
    co_return false;
  }(*this, timeout));
}

void HostedGroup::release_requests() {
  if (std::exchange(is_held_for_stop_, false) && !is_held_for_close_) {
    attachment_.get_access().set_mode(AccessMode::kOwner);
  }
}

bool HostedGroup::has_surviving_vm() const {
  const hypervisor::VirtualMachine* vm = attachment_.get_vm();
  return !is_close_requested_ && (has_unadopted_vm_ || (vm != nullptr && vm->get_max_detached_state_size()));
}

uint64_t HostedGroup::get_max_suspended_size() const {
  if (is_close_requested_ || (incoming_ && !has_incoming_clients_) ||
      (attachment_.get_vm_spec() && !has_surviving_vm())) {
    return 0;
  }
  const hypervisor::VirtualMachine* vm = attachment_.get_vm();
  return kSuspendedSizeMargin + 2 * get_definition().ByteSizeLong() +
         (vm != nullptr ? *vm->get_max_detached_state_size() : 0) +
         (reopened_ ? reopened_->ByteSizeLong() : 0);
}

bool HostedGroup::needs_restart_lease() const {
  // An incoming guest gets a new deadline when it resumes.
  return has_surviving_vm() && !incoming_ && !has_restart_lease_ &&
         !attachment_.get_run_lease().has_expired();
}

Future<std::optional<SuspendedGroup>> HostedGroup::request_suspend() {
  host_stopping_.set_value(true);
  is_suspend_requested_ = !is_close_requested_;
  if (is_suspend_requested_ && has_incoming_clients_ && state_ == wire::GROUP_STATE_INCOMING && !incoming_) {
    SuspendedGroup suspended;
    *suspended.mutable_definition() = get_definition();
    suspended.mutable_definition()->set_mode(wire::OPEN_MODE_INCOMING);
    suspended.set_attachment_id(attachment_.get_id());
    suspended_.set_value(std::move(suspended));
  }
  request_close();
  if (reopened_) {
    life_cycle_.cancel_all();
    life_cycle_.spawn(suspend_reopened());
  }
  return suspended_;
}

bool HostedGroup::needs_close_preparation() const {
  const bool is_standalone = reopened_ ? !reopened_->definition().has_vm()
                                       : state_ == wire::GROUP_STATE_OWNED && !attachment_.get_vm_spec();
  return is_standalone && !is_close_requested_ && !is_prepared_for_close_;
}

Future<Result<>> HostedGroup::prepare_close(TimePoint deadline) {
  close_preparation_deadline_ = deadline + kCloseRepetitionTimeout;
  if (!close_preparation_ || close_preparation_->is_ready()) {
    // Only the end of the previous preparation's hold.
    vm_tasks_.cancel_all();
    close_preparation_ = spawn_call<void>([this] { return run_close_preparation(); });
  }
  return *close_preparation_;
}

Failure HostedGroup::make_cancellation_error() const {
  return make_error(ErrorCode::kUnavailable, "{}: group_id={}",
                    is_suspend_requested_ ? "the host is stopping; repeat the command after its restart"
                                          : "the group left the host during the request",
                    group_id_);
}

Task<Result<>> HostedGroup::run_close_preparation() {
  const auto fail_at_deadline = [this]() -> Task<Result<>> {
    while (get_time() < close_preparation_deadline_) {
      co_await sleep_until(close_preparation_deadline_);
    }
    co_return Failure(close_obstacle_);
  };
  const Result<> result = co_await race_tasks(flush_until_held_and_clean(), fail_at_deadline());
  is_prepared_for_close_ = result.has_value();
  vm_tasks_.spawn([this, delay = result ? kCloseRepetitionTimeout : 0s]() -> Task<> {
    co_await sleep_for(delay);
    end_close_hold();
  });
  co_return result;
}

Task<Result<>> HostedGroup::flush_until_held_and_clean() {
  do {
    CO_RETURN_IF_ERROR(co_await flush_and_reach_quorum());
    if (outgoing_) {
      break;
    }
    is_held_for_close_ = true;
    co_await attachment_.get_access().quiesce_requests();
  } while (attachment_.get_disks().get_writeback_status().dirty_extent_count > 0);
  co_return {};
}

void HostedGroup::end_close_hold() {
  is_prepared_for_close_ = false;
  if (std::exchange(is_held_for_close_, false) && !is_held_for_stop_) {
    attachment_.get_access().set_mode(AccessMode::kOwner);
  }
}

Task<Result<>> HostedGroup::flush_and_reach_quorum() {
  while (reopened_) {
    close_obstacle_ = {ErrorCode::kTimeout, "the host has restarted, and has not yet reacquired the disk"};
    co_await sleep_for(kFlushRetryInterval);
  }
  close_obstacle_ = {ErrorCode::kTimeout, kUncommittedWritesReason};
  while (true) {
    Result<> result = co_await attachment_.get_disks().check_free_space();
    // Only the close ends a handoff, which may block the flush.
    if (result && !outgoing_) {
      result = co_await attachment_.get_disks().flush();
    }
    if (result && !outgoing_) {
      result = co_await attachment_.get_ownership().connect();
    }
    if (result || result.error().code == ErrorCode::kNoSpace) {
      close_obstacle_ = {ErrorCode::kTimeout, kUncommittedWritesReason};
      co_return result;
    }
    close_obstacle_ = result.error();
    co_await sleep_for(kFlushRetryInterval);
  }
}

void HostedGroup::record_controller_lease(const ControllerLease& lease) {
  const auto reported = lease.group_epochs.find(group_id_);
  if (reported != lease.group_epochs.end() && reported->second == get_epoch()) {
    has_restart_lease_ |= lease.is_for_restart && !incoming_ && !attachment_.get_run_lease().has_expired();
    attachment_.get_run_lease().record_controller_lease(lease.end_time);
    if (lease.confirmed_group_ids.contains(group_id_)) {
      attachment_.get_ownership().record_controller_confirmation(lease.report_time);
    }
  }
}

bool HostedGroup::has_disk_sizes(const wire::GroupLayout& layout) const {
  const auto get_size = [](const wire::DiskLayout& disk) { return disk.overlay().size(); };
  return std::ranges::equal(attachment_.get_ownership().get_layout().disks(), layout.disks(), {}, get_size,
                            get_size);
}

wire::GroupStatus HostedGroup::get_status() const {
  wire::GroupStatus status;
  status.set_group_id(group_id_);
  const bool is_switching =
      (incoming_ && incoming_->has_started_acquiring()) || (outgoing_ && outgoing_->has_started_releasing());
  status.set_state(is_switching ? wire::GROUP_STATE_SWITCHING : state_);
  status.set_epoch(get_epoch());
  if (const auto sum = attachment_.get_ownership().get_membership_sum_to_confirm()) {
    status.set_membership_number_sum(*sum);
  }
  for (std::string& uri : attachment_.get_nbd_uris()) {
    status.add_nbd_uris(std::move(uri));
  }
  status.set_is_vm_running(state_ == wire::GROUP_STATE_OWNED && attachment_.get_vm() != nullptr && !vm_exit_);
  status.set_is_vm_powered_off(vm_exit_ && vm_exit_->is_guest_shutdown);
  if (attachment_.get_vm() != nullptr) {
    attachment_.get_vm()->add_condition(status);
    if (attachment_.get_vm_spec()->has_qemu()) {
      status.set_domain_digest(attachment_.get_vm_spec()->qemu().domain().digest());
      *status.mutable_machine() = attachment_.get_vm_spec()->qemu().machine();
    }
  }
  if (status.is_vm_running() && attachment_.get_vm_spec()->has_qemu() &&
      attachment_.get_run_lease().has_expired()) {
    status.set_vm_condition(wire::VM_CONDITION_PAUSED);
    status.set_vm_reason(
        "the supervisor stopped the guest, because its host reached neither storage nor a controller; it "
        "continues when the host regains the disks");
  }
  if (vm_exit_) {
    status.set_vm_reason(vm_exit_->reason);
  }
  if (incoming_ || outgoing_) {
    status.set_migration_id(incoming_ ? MigrationId(incoming_->get_id().migration_id())
                                      : outgoing_->get_id());
  }
  return status;
}

<<<<<<< released
uint64_t HostedGroup::get_epoch() const {
  return std::max(attachment_.get_ownership().get_epoch(), reopened_ ? reopened_->epoch() : 0);
}

replication::IoStall HostedGroup::describe_io_stall() const {
  if (state_ != wire::GROUP_STATE_OWNED && !reopened_) {
    return {};
  }
  replication::IoStall stall = attachment_.get_ownership().describe_io_stall();
  if (stall.reason.empty() && reopened_ && get_time() >= open_time_ + kReacquisitionStallTimeout) {
    stall.reason = "its host has restarted, and has not yet reacquired the disks";
  }
  return stall;
}

||||||| 3101ec1
=======
void HostedGroup::defer_convergence() {
  if (!convergence_permitted_) {
    convergence_permitted_.emplace();
  }
}

void HostedGroup::permit_convergence() {
  if (const auto permitted = std::exchange(convergence_permitted_, std::nullopt)) {
    permitted->set_value(true);
  }
}

Task<> HostedGroup::prepare_convergence() {
  if (reconnected_) {
    co_await reconnected_->wait();
  }
  if (convergence_permitted_) {
    co_await convergence_permitted_->wait();
  }
  early_writeback_.cancel_all();
}

void HostedGroup::start_early_writeback(std::shared_ptr<BandwidthLimiter> limiter) {
  const bool is_preparing_handoff =
      outgoing_ && !is_close_requested_ && outgoing_->get_status().phase() <= wire::MIGRATION_PHASE_PREPARE;
  if ((is_idle_owner() || is_preparing_handoff) && !is_writing_back_early()) {
    early_writeback_.spawn([this, limiter = std::move(limiter)]() -> Task<> {
      // After a failure the data stays dirty, and the migration reports the cause.
      std::ignore = co_await attachment_.get_disks().write_back_early(*limiter);
    });
  }
  permit_convergence();
}

void HostedGroup::stop_early_writeback() {
  early_writeback_.cancel_all();
  permit_convergence();
}

wire::GroupLoad HostedGroup::get_load() const {
  const cache::WritebackStatus writeback = attachment_.get_disks().get_writeback_status();
  wire::GroupLoad load;
  load.set_group_id(group_id_);
  load.set_dirty_bytes(writeback.dirty_bytes);
  load.set_write_bytes_per_second(static_cast<uint64_t>(writeback.dirty_bytes_per_second));
  *load.mutable_memory() = attachment_.get_vm()->get_memory_usage();
  return load;
}

>>>>>>> f59c5a9
wire::OpenGroupRequest HostedGroup::get_definition() const {
  wire::OpenGroupRequest definition;
  *definition.mutable_layout() = attachment_.get_ownership().get_layout();
  if (attachment_.get_vm_spec()) {
    *definition.mutable_vm() = *attachment_.get_vm_spec();
  }
  return definition;
}

<<<<<<< released
Task<Result<>> HostedGroup::acquire_disks(const wire::OpenGroupRequest& request) {
  const uint64_t max_owner_epoch = request.has_max_owner_epoch() ? request.max_owner_epoch() : UINT64_MAX;
  const auto check_not_closed = [this]() -> Result<> {
    if (is_close_requested_ && !is_suspend_requested_) {
      return make_error(ErrorCode::kFailedPrecondition, "a later request has closed the group");
    }
    return {};
  };
  replication::OwnershipGroup& ownership = attachment_.get_ownership();
  Result<> result =
      co_await run_with_timeout(ownership.acquire(request.mode(), max_owner_epoch, check_not_closed),
                                kAcquireTimeout, "acquiring the disks");
  // The ownership record of a forced takeover can end a live owner, even after this failure.
  if (!result && request.mode() == wire::OPEN_MODE_TAKEOVER) {
    result.error().code =
        ownership.get_epoch() > 0 ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition;
||||||| 3101ec1
Task<Result<>> HostedGroup::acquire_and_boot(wire::OpenGroupRequest request,
                                             std::shared_ptr<const CommandDeadline> deadline) {
  const uint64_t max_owner_epoch = request.has_max_owner_epoch() ? request.max_owner_epoch() : UINT64_MAX;
  const auto check_deadline = [command = std::move(deadline)] { return command->check_not_expired(); };
  CO_RETURN_IF_ERROR(co_await run_with_timeout(
      attachment_.get_ownership().acquire(request.mode(), max_owner_epoch, check_deadline), kAcquireTimeout,
      "acquiring the disks"));
  start_serving();
  if (request.has_vm()) {
    CO_RETURN_IF_ERROR(check_deadline());
    CO_RETURN_IF_ERROR(co_await attachment_.boot_vm(request.vm()));
=======
Task<Result<>> HostedGroup::acquire_and_boot(wire::OpenGroupRequest request,
                                             std::shared_ptr<const CommandDeadline> deadline) {
  const Epoch max_owner_epoch{request.has_max_owner_epoch() ? request.max_owner_epoch() : UINT64_MAX};
  const auto check_deadline = [command = std::move(deadline)] { return command->check_not_expired(); };
  CO_RETURN_IF_ERROR(co_await run_with_timeout(
      attachment_.get_ownership().acquire_ownership(request.mode(), max_owner_epoch, check_deadline),
      kAcquireTimeout, "acquiring the disks"));
  start_serving();
  if (request.has_vm()) {
    CO_RETURN_IF_ERROR(check_deadline());
    CO_RETURN_IF_ERROR(co_await attachment_.boot_vm(request.vm()));
>>>>>>> f59c5a9
  }
  co_return result;
}

Task<Result<>> HostedGroup::acquire_and_boot(wire::OpenGroupRequest request) {
  CO_RETURN_IF_ERROR(co_await acquire_disks(request));
  start_serving();
  if (request.has_vm() && !is_suspend_requested_) {
    CO_RETURN_IF_ERROR(co_await attachment_.boot_vm(request.vm()));
  }
  if (request.has_vm() && is_suspend_requested_) {
    // The guest has no lease for the restart.
    co_return make_error(ErrorCode::kUnavailable, "{}", kStopReason);
  }
  co_return {};
}

Task<Result<>> HostedGroup::reacquire_and_adopt() {
  // Adopted first, so that the VM is killed if its disks cannot be reacquired.
  if (has_unadopted_vm_) {
    CO_RETURN_IF_ERROR(
        co_await attachment_.adopt_vm(reopened_->definition().vm(), reopened_->detached_vm_state()));
    has_unadopted_vm_ = false;
  }
  // A close does not wait for storage to end the guest.
  TaskScope close_watch;
  close_watch.spawn([this]() -> Task<> {
    while (!is_close_requested_) {
      co_await transition_requested_.wait();
    }
    co_await stop_clients();
  });
  CO_RETURN_IF_ERROR(co_await attachment_.get_ownership().reacquire_after_restart(reopened_->epoch(),
                                                                                  reopened_->checkpoints()));
  reopened_.reset();
  start_serving();
  co_return {};
}

void HostedGroup::start_serving() {
  ownership_watch_.spawn(watch_ownership());
  attachment_.get_access().set_mode(AccessMode::kOwner);
}

Task<> HostedGroup::run_open(Task<Result<>> open) {
  const Result<> result = co_await open;
  if (result) {
    co_return co_await serve_as_owner();
  }
  const bool is_owner = !ownership_watch_.empty();
  if (is_owner) {
    std::ignore = co_await close_attachment();
  }
  end_life_cycle(result.error());
}

Task<> HostedGroup::run_incoming() {
  ownership_watch_.spawn(watch_ownership());
  const Result<> result = co_await incoming_->run();
  log_info("incoming migration ended: migration_id={} group_id={} epoch={} error={:?}",
           incoming_->get_id().migration_id(), group_id_, attachment_.get_ownership().get_epoch(),
           result ? "" : result.error().message);
  if (!result) {
    history_.add_incoming_failure(MigrationId(incoming_->get_id().migration_id()), result.error().message);
  }
  incoming_.reset();
  if (result) {
    co_return co_await serve_as_owner();
  }
  if (attachment_.get_ownership().can_serve()) {
    // The VM failed to resume after the point of no return. Detaching lets it restart without a lease wait.
    std::ignore = co_await close_attachment();
  }
  end_incoming(result.error());
}

void HostedGroup::end_incoming(Error cause) {
  if (!has_incoming_clients_ || is_close_requested_) {
    return end_life_cycle(std::move(cause));
  }
  log_info("incoming handoff ended: group_id={} cause={:?}", group_id_, cause.message);
  life_cycle_.cancel_all();
  ownership_watch_.cancel_all();
  incoming_.reset();
  attachment_.reset_to_incoming();
}

Task<> HostedGroup::serve_as_owner() {
  state_ = wire::GROUP_STATE_OWNED;
  opened_.set_value({});
  log_info("group owned: group_id={} epoch={}", group_id_, attachment_.get_ownership().get_epoch());
  if (attachment_.get_vm() != nullptr) {
    vm_tasks_.spawn(watch_vm());
  }
  while (outgoing_ || !is_close_requested_) {
    if (disk_change_) {
      const Result<> changed = co_await change_disks();
      std::exchange(disk_change_, std::nullopt)->result.set_value(changed);
      if (!changed && ownership_watch_.empty()) {
        co_return end_life_cycle(changed.error());
      }
      continue;
    }
    if (!outgoing_) {
      co_await transition_requested_.wait();
      continue;
    }
    TaskScope lease_watch;
    lease_watch.spawn(cancel_handoff_without_leases());
    const wire::MigrationOutcome outcome = co_await outgoing_->run();
    lease_watch.cancel_all();
    history_.add_outcome(std::exchange(outgoing_, nullptr)->get_status());
    const bool has_failed = outcome == wire::MIGRATION_OUTCOME_FAILED;
    if (has_failed && !vm_exit_) {
      vm_exit_ = {.reason = "the abort of a handoff failed"};
    }
    if (outcome == wire::MIGRATION_OUTCOME_COMPLETED && attachment_.get_vm() != nullptr) {
      attachment_.get_vm()->set_end_cause(hypervisor::EndCause::kHandedOff);
      vm_tasks_.cancel_all();
      attachment_.release_handed_off_vm();
    }
    // If only the VM has failed, the group stays until it is closed, which flushes its dirty data.
    if (outcome == wire::MIGRATION_OUTCOME_COMPLETED ||
        (has_failed && !co_await attachment_.get_ownership().wait_until_serving())) {
      co_return end_life_cycle({ErrorCode::kNotOwner, "the disks were handed off"});
    }
  }
  if (is_suspend_requested_) {
    co_return co_await suspend_attachment();
  }
  if (attachment_.get_vm() != nullptr) {
    attachment_.get_vm()->set_end_cause(hypervisor::EndCause::kStopped);
  }
  const Result<> closed = co_await close_attachment();
  wire::CloseGroupResponse response;
  *response.mutable_final_positions() = attachment_.get_ownership().get_final_positions();
  closed_.set_value(closed ? Result<wire::CloseGroupResponse>(response) : Failure(closed.error()));
  end_life_cycle(closed ? Error{ErrorCode::kNotOwner, "the disks were detached"} : closed.error());
}

// After a failure the group is still served, unless another owner has displaced this one. The ownership watch
// has then ended.
Task<Result<>> HostedGroup::change_disks() {
  const wire::GroupLayout& layout = disk_change_->layout;
  auto disks = std::make_shared<attachment::DiskSet>(attachment_.get_environment(), layout);
  CO_ASSIGN_OR_RETURN(const auto promised_epoch, co_await disks->get_ownership().probe_promised_epoch());
  CO_RETURN_IF_ERROR(co_await run_with_timeout(attachment_.get_disks().converge_writeback(),
                                               kWritebackTimeout, "the writeback"));
  Result<> ready = co_await run_with_timeout(quiesce_and_flush(), kQuiesceTimeout, "the final flush");
  if (ready) {
    ready = attachment_.check_removed_disks_are_unused(layout);
  }
  if (!ready) {
    attachment_.get_access().set_mode(AccessMode::kOwner);
    co_return ready;
  }
  early_writeback_.cancel_all();
  ownership_watch_.cancel_all();
  const auto last_epoch = attachment_.get_ownership().get_epoch();
  disks->get_ownership().update_layout(attachment_.get_ownership().get_layout());
  const Result<> replaced = attachment_.replace_disks(std::move(disks));
  is_reacquiring_ = true;
  const Result<> reacquired =
      co_await attachment_.get_ownership().reacquire_after_restart(last_epoch, promised_epoch);
  is_reacquiring_ = false;
  CO_RETURN_IF_ERROR(reacquired);
  start_serving();
  co_return replaced;
}

Task<Result<>> HostedGroup::quiesce_and_flush() {
  co_await attachment_.get_access().quiesce_requests();
  CO_RETURN_IF_ERROR(co_await attachment_.get_disks().flush());
  co_return co_await attachment_.get_ownership().wait_until_serving();
}

Task<> HostedGroup::watch_ownership() {
  Error cause = co_await attachment_.get_ownership().wait_until_lost();
  if (incoming_) {
    cause.message = incoming_->describe_failure(cause);
    history_.add_incoming_failure(MigrationId(incoming_->get_id().migration_id()), cause.message);
    co_return end_incoming(std::move(cause));
  }
  if (outgoing_) {
    wire::MigrationStatus status = outgoing_->get_status();
    status.set_outcome(wire::MIGRATION_OUTCOME_FAILED);
    status.set_reason(cause.message);
    history_.add_outcome(status);
  }
  closed_.set_value(Failure(cause));
  end_life_cycle(std::move(cause));
}

Task<> HostedGroup::watch_vm() {
  vm_exit_ = co_await attachment_.get_vm()->wait_for_exit();
  log_info("VM exited: group_id={} vm={} reason={:?}", group_id_, attachment_.get_vm_spec()->name(),
           vm_exit_->reason);
  if (outgoing_) {
    outgoing_->cancel("the VM exited: " + vm_exit_->reason);
  }
}

// The controller reports a migration as failed once its hosts are down and have no storage lease.
Task<> HostedGroup::cancel_handoff_without_leases() {
  const attachment::RunLease& lease = attachment_.get_run_lease();
  while (!lease.has_expired()) {
    co_await sleep_until(lease.get_deadline()->get_time());
  }
  outgoing_->cancel("the source reached neither storage nor a controller");
}

Task<Result<>> HostedGroup::fail_after_stop() {
  co_await host_stopping_.wait();
  co_await sleep_for(kSuspendDetachTimeout);
  co_return make_error(ErrorCode::kUnavailable, "{}", kStopReason);
}

Task<> HostedGroup::stop_clients() {
  state_ = wire::GROUP_STATE_CLOSING;
  vm_tasks_.cancel_all();
  // The console of a guest that outlives this process is not final.
  if (attachment_.get_vm() != nullptr && attachment_.get_vm_spec()->has_qemu() && !is_suspend_requested_) {
    if (auto console = co_await read_vm_console(*attachment_.get_vm(), 0)) {
      consoles_.save_console(group_id_, std::move(*console));
    }
  }
  attachment_.destroy_vm();
  attachment_.remove_exports();
}

Task<bool> HostedGroup::stop_clients_and_flush() {
  co_await stop_clients();
  for (Result<> flushed; !(flushed = co_await attachment_.get_disks().flush());) {
    if (should_discard_if_full_ && flushed.error().code == ErrorCode::kNoSpace) {
      log_warning("discarding the unflushed writes on request: group_id={} dirty_bytes={} cause={:?}",
                  group_id_, attachment_.get_disks().get_writeback_status().dirty_bytes,
                  flushed.error().message);
      co_return false;
    }
    close_error_ = flushed.error();
    co_await sleep_for(kFlushRetryInterval);
  }
  co_return true;
}

Task<Result<>> HostedGroup::close_attachment() {
<<<<<<< released
  // Without the detachment, the next owner recovers the logs as after a host crash.
  const auto succeed_after = [](Duration timeout) -> Task<Result<>> {
    co_await sleep_for(timeout);
    co_return {};
||||||| 3101ec1
  if (!co_await stop_clients_and_flush()) {
    // The detachment waits for the records in flight, which a full server may never accept. Without it, the
    // next owner recovers the logs as after a host crash.
    const auto succeed_after_timeout = []() -> Task<Result<>> {
      co_await sleep_for(kSuspendDetachTimeout);
      co_return {};
    };
    co_return co_await race_tasks(attachment_.get_ownership().detach(), succeed_after_timeout());
  }
  // The detachment only spares another host the takeover, so unreachable storage does not prevent a stop.
  const auto fail_after_stop = [this]() -> Task<Result<>> {
    co_await host_stopping_.wait();
    co_await sleep_for(kSuspendDetachTimeout);
    co_return make_error(ErrorCode::kUnavailable, "the host is stopping");
=======
  if (!co_await stop_clients_and_flush()) {
    // The detachment waits for the records in flight, which a full server may never accept. Without it, the
    // next owner recovers the logs as after a host crash.
    const auto succeed_after_timeout = []() -> Task<Result<>> {
      co_await sleep_for(kSuspendDetachTimeout);
      co_return {};
    };
    co_return co_await race_tasks(attachment_.get_ownership().detach_disks(), succeed_after_timeout());
  }
  // The detachment only spares another host the takeover, so unreachable storage does not prevent a stop.
  const auto fail_after_stop = [this]() -> Task<Result<>> {
    co_await host_stopping_.wait();
    co_await sleep_for(kSuspendDetachTimeout);
    co_return make_error(ErrorCode::kUnavailable, "the host is stopping");
>>>>>>> f59c5a9
  };
<<<<<<< released
  if (!co_await stop_clients_and_flush()) {
    // The detachment waits for the records in flight, which a full server may never accept.
    co_return co_await race_tasks(attachment_.get_ownership().detach(), succeed_after(kSuspendDetachTimeout));
  }
  // The detachment only spares another host the takeover, so unreachable storage does not prevent a stop. Nor
  // does it fail the close of a standalone disk, whose exports are gone.
  Task<Result<>> detachment = race_tasks(attachment_.get_ownership().detach(), fail_after_stop());
  if (is_held_for_close_) {
    detachment = race_tasks(std::move(detachment), succeed_after(kCleanDetachTimeout));
  }
  co_return co_await detachment;
||||||| 3101ec1
  co_return co_await race_tasks(attachment_.get_ownership().detach(), fail_after_stop());
=======
  co_return co_await race_tasks(attachment_.get_ownership().detach_disks(), fail_after_stop());
>>>>>>> f59c5a9
}

Task<> HostedGroup::suspend_attachment() {
  if (attachment_.get_vm() != nullptr) {
    co_await attachment_.get_vm()->prepare_detach();
  }
  std::optional<SuspendedGroup> suspended = suspend_clients();
  if (suspended && suspended->definition().has_vm()) {
    // A detach would end the storage lease that the guest's run deadline relies on.
    std::ignore = co_await stop_clients_and_flush();
  } else {
    std::ignore = co_await close_attachment();
  }
  if (suspended) {
    suspended->set_epoch(attachment_.get_ownership().get_epoch());
    *suspended->mutable_checkpoints() = attachment_.get_ownership().list_checkpoints();
  }
  suspended_.set_value(std::move(suspended));
  end_life_cycle({ErrorCode::kUnavailable, "the host is stopping"});
}

// The group has served no request, so it has nothing to flush, and it is not the owner that could detach.
Task<> HostedGroup::suspend_reopened() {
  const Error cause{ErrorCode::kUnavailable, kStopReason};
  closed_.set_value(Failure(cause));
  if (is_suspend_requested_) {
    std::optional<SuspendedGroup> suspended = has_unadopted_vm_ ? reopened_ : suspend_clients();
    if (suspended) {
      const TimePoint run_deadline = attachment_.get_run_lease().get_deadline()->get_time();
      suspended->set_run_deadline_ns(run_deadline.time_since_epoch().count());
      // The ownership group has an epoch once its reacquisition has started.
      const replication::OwnershipGroup& ownership = attachment_.get_ownership();
      suspended->set_epoch(get_epoch());
      *suspended->mutable_checkpoints() =
          ownership.get_epoch() > 0 ? ownership.list_checkpoints() : reopened_->checkpoints();
    }
    suspended_.set_value(std::move(suspended));
  }
  co_return end_life_cycle(cause);
}

std::optional<SuspendedGroup> HostedGroup::suspend_clients() {
  SuspendedGroup suspended;
  if (attachment_.get_vm() != nullptr) {
    Result<std::string> state = attachment_.get_vm()->detach();
    if (!state) {
      return std::nullopt;
    }
    suspended.set_detached_vm_state(std::move(*state));
    suspended.set_run_deadline_ns(
        attachment_.get_run_lease().get_deadline()->get_time().time_since_epoch().count());
  }
  *suspended.mutable_definition() = get_definition();
  suspended.set_attachment_id(attachment_.get_id());
  return suspended;
}

void HostedGroup::end_life_cycle(Error cause) {
  log_info("group removed: group_id={} epoch={} cause={:?}", group_id_,
           attachment_.get_ownership().get_epoch(), cause.message);
  opened_.set_value(Failure(std::move(cause)));
  std::exchange(destroy_, nullptr)();
}

}  // namespace handoff::host
