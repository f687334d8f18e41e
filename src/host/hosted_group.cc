#include "host/hosted_group.h"

#include "base/common/log.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "host/disk_change.h"

namespace handoff::host {
namespace {

using attachment::AccessMode;
using namespace group_state;  // NOLINT(google-build-using-namespace)

constexpr Duration kAcquireTimeout = 15s;
// A reacquisition that takes longer is reported as a stall, even if every server answers.
constexpr Duration kReacquisitionStallTimeout = 5s;

}  // namespace

HostedGroup::HostedGroup(const attachment::Environment& environment, MigrationHistory& history,
                         ConsoleArchive& consoles, RecordStore* record_store, const wire::GroupLayout& layout,
                         AttachmentId attachment_id, std::function<void()> destroy)
    : runtime_(environment.runtime),
      history_(history),
      consoles_(consoles),
      destroy_(std::move(destroy)),
      group_id_(layout.group_id()),
      attachment_(environment, layout, attachment_id),
      recorder_(record_store, life_cycle_, attachment_, group_id_) {
  attachment_.set_layout_observer([this] { update_record(); });
}

HostedGroup::~HostedGroup() {
  opened_.set_value(make_error(ErrorCode::kUnavailable, "{}", kHostStopReason));
  if (const auto* changing = life_cycle_.find_state<ChangingDisks>()) {
    changing->change.result.set_value(
        make_error(ErrorCode::kUnavailable, "the host no longer has the disks"));
  }
  suspended_.set_value(std::nullopt);
  closed_.set_value({});
}

void HostedGroup::open_as_owner(wire::OpenGroupRequest request) {
  life_cycle_.enter_state(Acquiring());
  if (request.has_libvirt_attachment_id()) {
    external_start_.emplace();
  }
  main_task_.spawn(
      run_open(race_tasks(acquire_and_boot(std::move(request)), closing_.fail_after_host_stop())));
}

void HostedGroup::open_as_incoming() {
  life_cycle_.enter_state(Incoming());
  attachment_.get_access().set_mode(AccessMode::kIncoming);
  update_record();
  opened_.set_value({});
}

void HostedGroup::open_suspended(SuspendedGroup suspended) {
  if (suspended.definition().mode() == wire::OPEN_MODE_INCOMING) {
    return open_as_incoming();
  }
  attachment_.get_run_lease().inherit_deadline(TimePoint(Duration(suspended.run_deadline_ns())));
  // The cache may also have a flushed group, whose reacquisition a crash has interrupted.
  if (const Result<ownership::RestartState> restored = attachment_.restore_disks()) {
    suspended.set_is_live(true);
    suspended.set_epoch(restored->epoch);
  } else if (suspended.is_live()) {
    restoration_ =
        make_error(restored.error().code, "the cache has not kept the disks: {}", restored.error().message);
  }
  attachment_.clear_burst_credit();
  if (suspended.is_closing()) {
    life_cycle_.request_end(EndRequest::kClose);
  }
  life_cycle_.enter_state(Reopening{.suspended = std::move(suspended)});
  update_record();
}

void HostedGroup::resume_suspended() {
  if (life_cycle_.is_in<Reopening>()) {
    attachment_.get_run_lease().end_restart_lease();
    update_record();
    const Future<Result<>> adopted;
    main_task_.spawn([this, adopted]() -> Task<> { adopted.set_value(co_await adopt_vm()); });
    main_task_.spawn(run_open(reopen_after_adoption(adopted)));
  }
}

void HostedGroup::receive_handoff(wire::PrepareRequest request) {
  attachment_.get_access().set_mode(AccessMode::kIncoming);
  attachment_.update_layout(request.layout());
  life_cycle_.enter_state(
      Receiving{.migration = std::make_unique<migration::IncomingMigration>(
                    runtime_, attachment_, std::move(request), [this] { update_record(); }),
                .has_incoming_clients = life_cycle_.is_in<Incoming>()});
  main_task_.spawn(run_incoming());
}

Result<> HostedGroup::start_handoff(wire::StartMigrationRequest request) {
  if (!is_idle_owner() || vm_exit_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the group is not running here, or is already migrating: group_id={}", group_id_);
  }
  if (holds_.has_hold(HoldReason::kClose)) {
    closing_.revoke_preparation();
  }
  attachment_.update_layout(request.layout());
  life_cycle_.enter_state(
      Sending{.migration = std::make_unique<migration::OutgoingMigration>(
                  runtime_, attachment_, std::move(request),
                  std::bind_front(&ConvergenceGate::wait_until_permitted, &convergence_gate_),
                  [this] { update_record(); })});
  update_record();
  transition_requested_.notify_all();
  return {};
}

void HostedGroup::request_disk_change(const DiskChange& change) {
  if (life_cycle_.is_in<Reopening>() || suspension_.is_step_running()) {
    change.result.set_value(
        make_error(ErrorCode::kUnavailable, "the host is restarting: group_id={}", group_id_));
  } else if (!is_idle_owner()) {
    change.result.set_value(
        make_error(ErrorCode::kFailedPrecondition,
                   "the group is not owned here, or is migrating, closing or changing its disks: group_id={}",
                   group_id_));
  } else if (!has_same_disks(attachment_.get_ownership().get_layout(), change.layout)) {
    closing_.revoke_preparation();
    life_cycle_.enter_state(ChangingDisks{change});
    transition_requested_.notify_all();
  } else {
    attachment_.update_layout(change.layout);
    update_record();
    finish_disk_change(change);
  }
}

void HostedGroup::finish_disk_change(const DiskChange& change) {
  // Since an earlier generation, another owner may have written to the removed disks.
  const auto ends =
      removed_logs_.generation == change.generation ? removed_logs_.ends : ownership::FinalPositions();
  if (attachment_.get_vm() == nullptr) {
    return change.result.set_value(ends);
  }
  // The VM needs its disks even if a later request has arrived.
  const auto pass_disks =
      [this, ends](hypervisor::VirtualMachine& /*vm*/) -> Task<Result<ownership::FinalPositions>> {
    CO_RETURN_IF_ERROR(co_await attachment_.pass_disks_to_vm());
    co_return ends;
  };
  vm_calls_.change_vm<ownership::FinalPositions>({}, pass_disks, change.result);
}

Future<Result<wire::CloseGroupResponse>> HostedGroup::request_close() {
  request_end(EndRequest::kClose);
  return closed_;
}

Future<std::optional<SuspendedGroup>> HostedGroup::request_suspend() {
  closing_.record_host_stop();
  if (life_cycle_.is_in<Incoming>()) {
    finish_suspension(suspension_.detach_clients());
  }
  request_end(EndRequest::kSuspend);
  if (life_cycle_.is_in<Reopening>()) {
    main_task_.cancel_all();
    main_task_.spawn(suspend_reopening());
  }
  return suspended_;
}

void HostedGroup::request_end(EndRequest request) {
  life_cycle_.request_end(request);
  if (external_start_) {
    external_start_->abandoned.set_value(true);
  }
  update_record();
  convergence_gate_.stop_early_writeback();
  transition_requested_.notify_all();
  const Error cause{ErrorCode::kCancelled, life_cycle_.get_end_request() == EndRequest::kSuspend
                                               ? kHostStopReason
                                               : "the disks were detached"};
  life_cycle_.cancel_operation(cause.message);
  if (life_cycle_.is_in<Incoming>()) {
    life_cycle_.enter_state(Closing());
    main_task_.spawn([this, cause]() -> Task<> { co_return end_life_cycle(cause); });
  }
}

void HostedGroup::record_controller_lease(const ControllerLease& lease) {
  const auto reported = lease.group_epochs.find(group_id_);
  if (reported == lease.group_epochs.end() || reported->second != get_epoch()) {
    return;
  }
  if (lease.is_for_restart) {
    suspension_.record_restart_lease();
  }
  attachment_.get_run_lease().record_controller_lease(lease.end_time);
  if (lease.confirmed_group_ids.contains(group_id_)) {
    attachment_.get_ownership().record_controller_confirmation(lease.report_time);
  }
}

void HostedGroup::start_early_writeback(std::shared_ptr<BandwidthLimiter> limiter) {
  const bool is_preparing_handoff = get_outgoing() != nullptr && !life_cycle_.is_end_requested() &&
                                    get_outgoing()->get_status().phase() <= wire::MIGRATION_PHASE_PREPARE;
  if (is_idle_owner() || is_preparing_handoff) {
    convergence_gate_.start_early_writeback(std::move(limiter));
  }
  convergence_gate_.permit_convergence();
}

wire::GroupStatus HostedGroup::get_status() const {
  wire::GroupStatus status;
  status.set_group_id(group_id_);
  status.set_state(life_cycle_.get_reported_state());
  status.set_epoch(get_epoch());
  for (const auto& [log_id, number] : attachment_.get_ownership().list_membership_numbers_to_confirm()) {
    status.add_owned_log_ids(log_id);
    status.set_membership_number_sum(status.membership_number_sum() + number);
  }
  for (std::string& uri : attachment_.get_nbd_uris()) {
    status.add_nbd_uris(std::move(uri));
  }
  status.set_is_vm_running(status.state() == wire::GROUP_STATE_OWNED && attachment_.get_vm() != nullptr &&
                           !vm_exit_);
  attachment_.add_vm_status(status);
  if (vm_exit_) {
    status.set_is_vm_powered_off(vm_exit_->is_guest_shutdown);
    status.set_vm_reason(vm_exit_->reason);
  }
  bool is_switching = false;
  if (const auto* incoming = get_incoming()) {
    status.set_migration_id(incoming->get_id().migration_id());
    is_switching = incoming->has_started_acquiring();
  } else if (const auto* outgoing = get_outgoing()) {
    status.set_migration_id(outgoing->get_id());
    is_switching = outgoing->has_started_releasing();
  }
  if (is_switching) {
    status.set_state(wire::GROUP_STATE_SWITCHING);
  }
  return status;
}

std::optional<wire::MigrationStatus> HostedGroup::get_migration_status() const {
  if (const auto* outgoing = get_outgoing()) {
    return outgoing->get_status();
  }
  const auto* reopening = life_cycle_.find_state<Reopening>();
  if (reopening == nullptr || !reopening->suspended.has_outgoing()) {
    return std::nullopt;
  }
  wire::MigrationStatus status;
  status.set_migration_id(reopening->suspended.outgoing().migration_id());
  status.set_group_id(group_id_);
  status.set_reason("the source's daemon has restarted");
  return status;
}

Epoch HostedGroup::get_epoch() const {
  const auto* reopening = life_cycle_.find_state<Reopening>();
  return std::max(attachment_.get_ownership().get_epoch(),
                  reopening != nullptr ? Epoch(reopening->suspended.epoch()) : Epoch());
}

ownership::IoStall HostedGroup::describe_io_stall() const {
  if (!life_cycle_.is_in<Reopening, Owned, Sending, ChangingDisks>()) {
    return {};
  }
  ownership::IoStall stall = attachment_.get_ownership().describe_io_stall();
  if (const auto* reopening = life_cycle_.find_state<Reopening>();
      stall.reason.empty() && reopening != nullptr &&
      get_time() >= reopening->start_time + kReacquisitionStallTimeout) {
    stall.reason = "its host has restarted, and has not yet reacquired the disks";
  }
  return stall;
}

wire::GroupLoad HostedGroup::get_load() const {
  const cache::WritebackStatus writeback = attachment_.get_disks().get_writeback_status();
  wire::GroupLoad load;
  load.set_group_id(group_id_);
  load.set_dirty_bytes(writeback.dirty_bytes);
  load.set_write_bytes_per_second(static_cast<uint64_t>(writeback.dirty_bytes_per_second));
  *load.mutable_memory() = attachment_.get_vm()->get_memory_usage();
  if (!attachment_.get_environment().compression_budget) {
    load.mutable_memory()->clear_compressed_fraction();
  }
  return load;
}

Task<Result<>> HostedGroup::acquire_disks(const wire::OpenGroupRequest& request) {
  const Epoch max_owner_epoch{request.has_max_owner_epoch() ? request.max_owner_epoch() : UINT64_MAX};
  const auto check_not_closed = [this]() -> Result<> {
    if (life_cycle_.get_end_request() == EndRequest::kClose) {
      return make_error(ErrorCode::kFailedPrecondition, "a later request has closed the group");
    }
    return {};
  };
  ownership::OwnershipGroup& ownership = attachment_.get_ownership();
  Result<> result = co_await run_with_timeout(
      ownership.acquire_ownership(request.mode(), max_owner_epoch, check_not_closed), kAcquireTimeout,
      "acquiring the disks");
  // The ownership record of a forced takeover can end a live owner, even after this failure.
  if (!result && request.mode() == wire::OPEN_MODE_TAKEOVER) {
    result.error().code =
        ownership.get_epoch() > 0 ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition;
  }
  co_return result;
}

Task<Result<>> HostedGroup::acquire_and_boot(wire::OpenGroupRequest request) {
  CO_RETURN_IF_ERROR(co_await acquire_disks(request));
  life_cycle_.enter_state(Booting());
  start_serving();
  if (request.has_vm() && life_cycle_.get_end_request() != EndRequest::kSuspend) {
    CO_RETURN_IF_ERROR(co_await attachment_.boot_vm(request.vm(), external_start_));
  }
  if (request.has_vm() && life_cycle_.get_end_request() == EndRequest::kSuspend) {
    // The guest has no lease for the restart.
    co_return make_error(ErrorCode::kUnavailable, "{}", kHostStopReason);
  }
  co_return {};
}

Task<Result<>> HostedGroup::adopt_vm() {
  const SuspendedGroup& suspended = life_cycle_.find_state<Reopening>()->suspended;
  if (!suspended.definition().has_vm()) {
    co_return {};
  }
  co_return co_await attachment_.adopt_vm(suspended.definition().vm(), suspended.detached_vm_state());
}

// Unless the adoption has ended, it may be waiting for a hypervisor that only a storage lease can continue.
Task<Result<>> HostedGroup::reacquire_beside_adoption(Future<Result<>> adopted) {
  const SuspendedGroup& suspended = life_cycle_.find_state<Reopening>()->suspended;
  Result<> result = restoration_;
  if (result) {
    co_await repeat_revocation();
    result = co_await (suspended.is_live() ? attachment_.get_disks().reacquire_after_crash()
                                           : attachment_.get_ownership().reacquire_after_restart(
                                                 Epoch(suspended.epoch()), suspended.checkpoints()));
  }
  TaskScope loss_watch;
  loss_watch.spawn([this, is_owner = result.has_value()]() -> Task<> {
    if (is_owner) {
      co_await attachment_.get_ownership().wait_until_lost();
    }
    attachment_.get_run_lease().get_deadline()->revoke();
  });
  // Awaited also after a failure, so that the VM is killed.
  if (const Result<> adoption = co_await adopted.wait(); !adoption) {
    // As after a crash of the guest, the group stays until it is closed, which flushes its dirty data.
    vm_exit_ = {.reason = "it was lost in a restart of the host's daemon: " + adoption.error().message};
  }
  co_return result;
}

// Storage may show the RESUMED record of a destination that has accepted the previous daemon's revocation.
Task<> HostedGroup::repeat_revocation() {
  const SuspendedGroup& suspended = life_cycle_.find_state<Reopening>()->suspended;
  ownership::OwnershipGroup& group = attachment_.get_ownership();
  const std::optional<ownership::RestartState> state = group.get_restart_state();
  if (suspended.revoked_token() == 0 || !state || state->phase != ownership::RestartPhase::kInDoubt) {
    co_return;
  }
  migration::DestinationClient destination(runtime_, suspended.outgoing(), suspended.revoked_token());
  if (co_await destination.revoke_commit(
          [&group] { return group.get_commit_probe().check_quorum_health(); }) &&
      group.get_source().can_revoke_commit()) {
    group.get_source().record_commit_revocation();
  }
}

Task<Result<>> HostedGroup::reopen_after_adoption(Future<Result<>> adopted) {
  const attachment::RunLease& lease = attachment_.get_run_lease();
  while (!adopted.is_ready() && !lease.has_expired()) {
    co_await adopted.wait_until(lease.get_deadline()->get_time());
  }
  if (adopted.is_ready() && !life_cycle_.find_state<Reopening>()->suspended.is_live()) {
    CO_RETURN_IF_ERROR(co_await adopted.wait());
  }
  const Result<> result = co_await reacquire_disks(reacquire_beside_adoption(adopted));
  end_interrupted_handoff(result);
  if (result && attachment_.get_vm() != nullptr && !life_cycle_.is_end_requested()) {
    attachment_.get_vm()->continue_after_adoption();
  }
  co_return result;
}

void HostedGroup::end_interrupted_handoff(const Result<>& reacquired) {
  std::optional<wire::MigrationStatus> status = get_migration_status();
  if (!status) {
    return;
  }
  if (reacquired) {
    status->set_outcome(vm_exit_ ? wire::MIGRATION_OUTCOME_FAILED : wire::MIGRATION_OUTCOME_ABORTED);
    attachment_.get_environment().cleanup_tasks.spawn(
        [&runtime = runtime_,
         request = life_cycle_.find_state<Reopening>()->suspended.outgoing()]() -> Task<> {
          co_await migration::DestinationClient(runtime, request).abort_handoff();
        });
  } else if (attachment_.get_ownership().is_handed_off()) {
    status->set_outcome(wire::MIGRATION_OUTCOME_COMPLETED);
    status->set_phase(wire::MIGRATION_PHASE_COMMIT);
    if (hypervisor::VirtualMachine* vm = attachment_.get_vm()) {
      vm->set_end_cause(hypervisor::EndCause::kHandedOff);
    }
  } else {
    status->set_outcome(wire::MIGRATION_OUTCOME_FAILED);
    status->set_reason(status->reason() + "; " + reacquired.error().message);
  }
  history_.add_outcome(*status);
}

Task<Result<>> HostedGroup::reacquire_disks(Task<Result<>> reacquisition) {
  // A close does not wait for storage to end the guest.
  TaskScope close_watch;
  close_watch.spawn([this]() -> Task<> {
    while (life_cycle_.get_end_request() != EndRequest::kClose) {
      co_await transition_requested_.wait();
    }
    // This ends a guest whose adoption is waiting.
    if (attachment_.get_vm() == nullptr) {
      attachment_.get_run_lease().get_deadline()->revoke();
    }
    co_await stop_clients();
  });
  CO_RETURN_IF_ERROR(co_await reacquisition);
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
  if (life_cycle_.is_in<Booting>()) {
    std::ignore = co_await close_attachment();
  }
  end_life_cycle(result.error());
}

Task<> HostedGroup::run_incoming() {
  ownership_watch_.spawn(watch_ownership());
  const MigrationId migration_id{get_incoming()->get_id().migration_id()};
  // The pause lasts until the guest's first requests have completed.
  auto limit_suspension = attachment_.get_access().suspend_rate_limits();
  const Result<> result = co_await get_incoming()->run();
  limit_suspension.reset();
  attachment_.clear_burst_credit();
  log_info("incoming migration ended: migration_id={} group_id={} epoch={} error={:?}", migration_id,
           group_id_, get_epoch(), result ? "" : result.error().message);
  if (result) {
    co_return co_await serve_as_owner();
  }
  history_.add_incoming_failure(migration_id, result.error().message);
  if (attachment_.get_ownership().can_serve()) {
    // The VM failed to resume after the point of no return. Detaching lets it restart without a lease wait.
    std::ignore = co_await close_attachment();
  }
  end_incoming(result.error());
}

void HostedGroup::end_incoming(Error cause) {
  const auto* receiving = life_cycle_.find_state<Receiving>();
  if (receiving == nullptr || !receiving->has_incoming_clients || life_cycle_.is_end_requested()) {
    return end_life_cycle(std::move(cause));
  }
  log_info("incoming handoff ended: group_id={} cause={:?}", group_id_, cause.message);
  main_task_.cancel_all();
  ownership_watch_.cancel_all();
  life_cycle_.enter_state(Incoming());
  attachment_.reset_to_incoming();
  update_record();
}

Task<> HostedGroup::serve_as_owner() {
  life_cycle_.enter_state(Owned());
  update_record();
  opened_.set_value({});
  log_info("group owned: group_id={} epoch={}", group_id_, get_epoch());
  if (attachment_.get_vm() != nullptr) {
    attachment_.get_vm()->set_state_observer([this] { update_record(); });
    vm_watch_.spawn(watch_vm());
  }
  while (life_cycle_.has_operation() || !life_cycle_.is_end_requested()) {
    Result<> ownership;
    if (life_cycle_.is_in<Sending>()) {
      ownership = co_await run_outgoing();
    } else if (const auto* changing = life_cycle_.find_state<ChangingDisks>()) {
      ownership = co_await run_disk_change(changing->change);
    } else {
      co_await transition_requested_.wait();
    }
    if (!ownership) {
      co_return end_life_cycle(ownership.error());
    }
  }
  if (life_cycle_.get_end_request() == EndRequest::kSuspend) {
    co_return co_await suspend_attachment();
  }
  const Result<> closed = co_await close_attachment();
  wire::CloseGroupResponse response;
  *response.mutable_final_positions() = attachment_.get_ownership().get_final_positions();
  closed_.set_value(closed ? Result<wire::CloseGroupResponse>(response) : Failure(closed.error()));
  end_life_cycle(closed ? Error{ErrorCode::kNotOwner, "the disks were detached"} : closed.error());
}

Task<Result<>> HostedGroup::run_outgoing() {
  TaskScope lease_watch;
  lease_watch.spawn(cancel_handoff_without_leases());
  const wire::MigrationOutcome outcome = co_await get_outgoing()->run();
  lease_watch.cancel_all();
  history_.add_outcome(get_outgoing()->get_status());
  life_cycle_.enter_state(Owned());
  const bool has_failed = outcome == wire::MIGRATION_OUTCOME_FAILED;
  if (has_failed && !vm_exit_) {
    vm_exit_ = {.reason = "the abort of a handoff failed"};
  }
  if (outcome == wire::MIGRATION_OUTCOME_COMPLETED && attachment_.get_vm() != nullptr) {
    attachment_.get_vm()->set_end_cause(hypervisor::EndCause::kHandedOff);
    cancel_vm_tasks();
    attachment_.get_vm()->set_state_observer([] {});
    attachment_.release_handed_off_vm();
  }
  // If only the VM has failed, the group stays until it is closed, which flushes its dirty data.
  if (outcome == wire::MIGRATION_OUTCOME_COMPLETED ||
      (has_failed && !co_await attachment_.get_ownership().wait_until_serving())) {
    co_return make_error(ErrorCode::kNotOwner, "the disks were handed off");
  }
  update_record();
  co_return {};
}

Task<Result<>> HostedGroup::run_disk_change(DiskChange change) {
  Result<PreparedDisks> prepared = co_await prepare_disk_change(attachment_, change);
  if (!prepared) {
    life_cycle_.enter_state(Owned());
    change.result.set_value(Failure(prepared.error()));
    co_return {};
  }
  convergence_gate_.stop_early_writeback();
  ownership_watch_.cancel_all();
  const ownership::OwnershipGroup& previous = attachment_.get_ownership();
  const Epoch last_epoch = previous.get_epoch();
  wire::LogCheckpoints checkpoints = previous.list_checkpoints();
  removed_logs_ = {change.generation, list_removed_log_ends(previous, change.layout)};
  prepared->disks->get_ownership().update_layout(previous.get_layout());
  attachment_.replace_disks(std::move(prepared->disks), prepared->promised_epoch);
  if (const Result<> reacquired =
          co_await reacquire_disks(attachment_.get_ownership().reacquire_after_restart(
              last_epoch, std::move(checkpoints), prepared->promised_epoch));
      !reacquired) {
    change.result.set_value(Failure(reacquired.error()));
    closed_.set_value(Failure(reacquired.error()));
    co_return reacquired;
  }
  life_cycle_.enter_state(Owned());
  // The next process must not acquire a layer that the controller knows as sealed.
  update_record();
  finish_disk_change(change);
  co_return {};
}

Task<> HostedGroup::watch_ownership() {
  Error cause = co_await attachment_.get_ownership().wait_until_lost();
  if (const auto* incoming = get_incoming()) {
    cause.message = incoming->describe_failure(cause);
    history_.add_incoming_failure(MigrationId(incoming->get_id().migration_id()), cause.message);
    co_return end_incoming(std::move(cause));
  }
  if (const auto* outgoing = get_outgoing()) {
    wire::MigrationStatus status = outgoing->get_status();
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
  if (auto* outgoing = get_outgoing()) {
    outgoing->cancel("the VM exited: " + vm_exit_->reason);
  }
}

// The controller reports a migration as failed once its hosts are down and have no storage lease.
Task<> HostedGroup::cancel_handoff_without_leases() {
  const attachment::RunLease& lease = attachment_.get_run_lease();
  while (!lease.has_expired()) {
    co_await sleep_until(lease.get_deadline()->get_time());
  }
  get_outgoing()->cancel("the source reached neither storage nor a controller");
}

void HostedGroup::cancel_vm_tasks() {
  vm_watch_.cancel_all();
  vm_calls_.cancel_calls();
}

Task<> HostedGroup::stop_clients() {
  cancel_vm_tasks();
  closing_.cancel_preparation();
  hypervisor::VirtualMachine* const vm = attachment_.get_vm();
  if (vm != nullptr && life_cycle_.get_end_request() == EndRequest::kClose) {
    vm->set_end_cause(hypervisor::EndCause::kStopped);
  }
  // The console of a guest that outlives this process is not final.
  if (vm != nullptr && attachment_.get_vm_spec()->has_qemu() &&
      life_cycle_.get_end_request() != EndRequest::kSuspend) {
    if (auto console = co_await read_vm_console(*vm, 0)) {
      consoles_.save_console(group_id_, std::move(*console));
    }
  }
  attachment_.destroy_vm();
  attachment_.remove_exports();
}

Task<Result<>> HostedGroup::close_attachment() {
  life_cycle_.enter_state(Closing());
  co_await stop_clients();
  co_return co_await closing_.flush_and_detach();
}

void HostedGroup::finish_suspension(std::optional<SuspendedGroup> suspended) {
  if (suspended && !life_cycle_.is_in<Incoming>()) {
    suspension_.add_log_positions(*suspended);
  }
  recorder_.save_final_record(suspended);
  suspended_.set_value(std::move(suspended));
}

Task<> HostedGroup::suspend_attachment() {
  std::optional<SuspendedGroup> suspended = suspension_.detach_clients();
  if (suspended && suspended->definition().has_vm()) {
    // A detach would end the storage lease that the guest's run deadline relies on.
    life_cycle_.enter_state(Closing());
    co_await stop_clients();
    std::ignore = co_await closing_.flush_remaining_writes();
  } else {
    std::ignore = co_await close_attachment();
  }
  finish_suspension(std::move(suspended));
  end_life_cycle({ErrorCode::kUnavailable, kHostStopReason});
}

// The group has served no request, so it has nothing to flush, and it is not the owner that could detach.
Task<> HostedGroup::suspend_reopening() {
  const Error cause{ErrorCode::kUnavailable, kHostStopReason};
  closed_.set_value(Failure(cause));
  if (life_cycle_.get_end_request() == EndRequest::kSuspend) {
    finish_suspension(suspension_.detach_clients());
  }
  co_return end_life_cycle(cause);
}

void HostedGroup::end_life_cycle(Error cause) {
  log_info("group removed: group_id={} epoch={} cause={:?}", group_id_,
           attachment_.get_ownership().get_epoch(), cause.message);
  recorder_.erase_record();
  opened_.set_value(Failure(std::move(cause)));
  std::exchange(destroy_, nullptr)();
}

}  // namespace handoff::host
