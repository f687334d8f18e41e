#include "host/migration/outgoing_migration.h"

#include "base/common/guards.h"
#include "base/common/log.h"
#include "base/common/units.h"
#include "base/io/combinators.h"
#include "base/io/race.h"
#include "host/cache/write/writeback_meter.h"
#include "protocol/enum_names.h"

namespace handoff::migration {
namespace {

constexpr Duration kDefaultPauseDeadline = 250ms;
constexpr Duration kDefaultConvergeTimeout = 30s;
constexpr Duration kMaxOptionDuration = 24h;
// Added to the longest time for which a live source sends no request.
constexpr Duration kIdleTimeoutMargin = 2s;
constexpr Duration kCommitRetryInterval = 50ms;
// A running hypervisor answers a command sooner.
constexpr Duration kMinFreezeDuration = 5ms;
// A live destination answers at the pause deadline, and its answer gets this fraction of the deadline to
// arrive. Storage could meanwhile show a RESUMED record whose acknowledgements never reach the destination.
constexpr int kAnswerMarginDivisor = 10;
// The estimate of a smaller guest's populated RAM may consist mostly of its hypervisor's own memory.
constexpr uint64_t kMinOverlappedMemorySize = 512 * kMiB;
// A VM that waits for the link converges its disks this long before its turn, plus the time for its backlog.
constexpr Duration kConvergenceLeadTime = 500ms;
constexpr Duration kDeferralPollInterval = 5ms;
constexpr const char* kLinkWaitReason = "waiting for the memory copies of other VMs";
// What a channel's socket holds at the stop crosses the link in the pause. On a fast link, that takes 0.2 ms.
constexpr double kMinFastLinkBytesPerSecond = 1 * kGiB;
constexpr uint32_t kMaxSlowLinkChannelCount = 5;

}  // namespace

Result<> resolve_options(wire::MigrationOptions& options) {
  const uint64_t longest =
      std::max({options.pause_deadline_ns(), options.converge_timeout_ns(), options.hold_duration_ns()});
  if (longest > static_cast<uint64_t>(kMaxOptionDuration.count())) {
    return make_error(ErrorCode::kInvalidArgument, "a migration option exceeds {}: duration_ns={}",
                      format_duration(kMaxOptionDuration), longest);
  }
  if (options.pause_deadline_ns() == 0) {
    options.set_pause_deadline_ns(kDefaultPauseDeadline.count());
  }
  if (options.converge_timeout_ns() == 0) {
    options.set_converge_timeout_ns(kDefaultConvergeTimeout.count());
  }
  return {};
}

OutgoingMigration::OutgoingMigration(Runtime& runtime, attachment::Attachment& attachment,
                                     wire::StartMigrationRequest request,
                                     std::function<Task<>()> wait_for_writeback_slot,
                                     std::function<void()> before_revocation)
    : attachment_(attachment),
      request_(std::move(request)),
      wait_for_writeback_slot_(std::move(wait_for_writeback_slot)),
      before_revocation_(std::move(before_revocation)),
      limiter_(std::make_shared<BandwidthLimiter>(request_.options().max_bytes_per_second(),
                                                  attachment.get_environment().migration_limiter)),
      destination_(runtime, request_),
      cache_sender_(attachment.get_disks(), destination_, *limiter_),
      admission_(attachment, destination_, cache_sender_, Duration(request_.options().pause_deadline_ns()),
                 Duration(request_.options().converge_timeout_ns())) {
  status_.set_migration_id(request_.migration_id());
  status_.set_group_id(request_.layout().group_id());
  status_.set_dirty_bytes_at_start(attachment.get_disks().get_writeback_status().dirty_bytes);
  status_.mutable_phase_durations_ns()->Resize(wire::MigrationPhase_ARRAYSIZE, 0);
  for (const auto& disk : attachment.get_disks().get_caches()) {
    initial_throttle_totals_.push_back(disk->get_writeback_status().throttle_totals);
  }
  if (request_.options().is_external()) {
    external_copy_allowed_.emplace();
  }
}

Task<wire::MigrationOutcome> OutgoingMigration::run() {
  spawn_step(run_until_commit());
  spawn_step(enforce_pause_deadline());
  Decision decision = co_await decision_.wait();
  // An abort makes the driver forget it.
  add_memory_progress(status_);
  add_brownout(status_);
  steps_.cancel_all();
  copy_coordinator_.reset();
  admission_.get_queue_estimator().stop_sampling();

  if (decision.outcome == wire::MIGRATION_OUTCOME_COMPLETED) {
    decision = co_await commit_handoff();
  }
  if (decision.outcome == wire::MIGRATION_OUTCOME_COMPLETED ||
      decision.outcome == wire::MIGRATION_OUTCOME_FAILED) {
    record_pause();
  } else {
    status_.set_reason("aborting: " + decision.reason);
    const Future<std::string> destination_cause;
    const auto abort_destination = [&]() -> Task<> {
      destination_cause.set_value(co_await destination_.abort_handoff());
    };
    TaskScope scope;
    if (external_copy_allowed_) {
      // The end of the incoming VM closes libvirt's connections, on which the hypervisor may be blocked.
      scope.spawn(abort_destination());
    }
    if (const Result<> resumed = co_await resume_on_source(); !resumed) {
      decision = {wire::MIGRATION_OUTCOME_FAILED,
                  fmt::format("{}; the abort failed: {}", decision.reason, resumed.error().message)};
    }
    // A guest's pause has ended with its resume, unless a failure came first.
    if (attachment_.get_vm() == nullptr || status_.pause_ns() == 0) {
      record_pause();
    }
    if (!external_copy_allowed_) {
      co_await abort_destination();
    }
    const std::string cause = co_await destination_cause.wait();
    if (decision.outcome == wire::MIGRATION_OUTCOME_ABORTED &&
        decision.reason.find(cause) == std::string::npos) {
      decision.reason += fmt::format("; on destination {}: {}", request_.destination_host(), cause);
    }
    decision.reason += resume_delay_note_;
  }
  record_phase_duration();
  status_.set_outcome(decision.outcome);
  status_.set_reason(decision.reason);
  co_return decision.outcome;
}

void OutgoingMigration::cancel(std::string reason) {
  decision_.set_value({wire::MIGRATION_OUTCOME_CANCELLED, std::move(reason)});
}

wire::MigrationStatus OutgoingMigration::get_status() const {
  wire::MigrationStatus status = status_;
  add_memory_progress(status);
  if (!decision_.is_ready()) {
    add_brownout(status);
  }
  const cache::WritebackStatus writeback = attachment_.get_disks().get_writeback_status();
  status.set_dirty_bytes(writeback.dirty_bytes);
  status.set_dirty_bytes_per_second(static_cast<uint64_t>(writeback.dirty_bytes_per_second));
  status.set_writeback_bytes_per_second(static_cast<uint64_t>(writeback.writeback_bytes_per_second));
  if (!decision_.is_ready() && !admission_.get_wait_reason().empty()) {
    status.set_reason(admission_.get_wait_reason());
  }
  return status;
}

void OutgoingMigration::add_memory_progress(wire::MigrationStatus& status) const {
  const hypervisor::VirtualMachine* const vm = attachment_.get_vm();
  if (!status.has_memory() && vm != nullptr && vm->get_memory_channel_count() > 0) {
    *status.mutable_memory() = vm->get_memory_progress();
  }
}

void OutgoingMigration::add_brownout(wire::MigrationStatus& status) const {
  wire::Brownout brownout;
  brownout.set_cpu_throttle_ns(status.memory().throttle_duration_ns());
  brownout.set_cpu_throttle_percentage(status.memory().throttle_percentage());
  Duration total_delay{};
  for (size_t index = 0; const auto& disk : attachment_.get_disks().get_caches()) {
    const cache::ThrottleTotals totals = disk->get_writeback_status().throttle_totals;
    const cache::ThrottleTotals& initial = initial_throttle_totals_.at(index++);
    brownout.set_write_throttle_ns(
        std::max<uint64_t>(brownout.write_throttle_ns(), (totals.duration - initial.duration).count()));
    brownout.set_delayed_write_count(brownout.delayed_write_count() + totals.write_count -
                                     initial.write_count);
    total_delay += totals.total_delay - initial.total_delay;
  }
  brownout.set_mean_write_delay_ns(total_delay.count() /
                                   std::max<uint64_t>(brownout.delayed_write_count(), 1));
  if (brownout.ByteSizeLong() > 0) {
    *status.mutable_brownout() = std::move(brownout);
  }
}

// Runs `step` in the background. Its failure decides the abort.
void OutgoingMigration::spawn_step(Task<Result<>> step, Future<bool> succeeded) {
  steps_.spawn([this, step = std::move(step), succeeded]() mutable -> Task<> {
    const Result<> result = co_await step;
    if (result) {
      succeeded.set_value(true);
      co_return;
    }
    const bool is_refusal = result.error().code == ErrorCode::kLimitExceeded && !guest_stopped_.is_ready();
    decision_.set_value({is_refusal ? wire::MIGRATION_OUTCOME_REFUSED : wire::MIGRATION_OUTCOME_ABORTED,
                         result.error().message});
  });
}

Task<Result<>> OutgoingMigration::run_until_commit() {
  co_await enter_phase(wire::MIGRATION_PHASE_PREPARE);
  CO_RETURN_IF_ERROR(co_await prepare_destination());
  CO_RETURN_IF_ERROR(admission_.check_device_duration(get_time() - phase_start_time_));
  CO_RETURN_IF_ERROR(co_await destination_.wait_for_network(*status_.mutable_reason()));

  co_await enter_phase(wire::MIGRATION_PHASE_CONVERGE);
  CO_RETURN_IF_ERROR(co_await converge_disks_and_memory());

  co_await enter_phase(wire::MIGRATION_PHASE_ADMIT);
  CO_RETURN_IF_ERROR(co_await admission_.wait_until_pause_fits());
  CO_ASSIGN_OR_RETURN(std::string vm_state, co_await pause_guest());

  CO_RETURN_IF_ERROR(co_await release_guest(std::move(vm_state)));

  co_await enter_phase(wire::MIGRATION_PHASE_COMMIT);
  decision_.set_value({wire::MIGRATION_OUTCOME_COMPLETED, ""});
  co_return {};
}

Task<Result<>> OutgoingMigration::prepare_destination() {
  wire::PrepareRequest request;
  *request.mutable_known_status() = request_.known_destination_status();
  request.set_generation(request_.generation().number());
  *request.mutable_layout() = attachment_.get_ownership().get_layout();
  if (attachment_.get_vm_spec()) {
    *request.mutable_vm() = *attachment_.get_vm_spec();
  }
  if (attachment_.get_vm() != nullptr) {
    CO_RETURN_IF_ERROR(co_await attachment_.get_vm()->prepare_handoff(*request.mutable_vm()));
    const bool is_link_fast = attachment_.get_environment().copy_schedulers.outgoing.get_bytes_per_second() >=
                              kMinFastLinkBytesPerSecond;
    request.set_memory_channel_count(std::min(attachment_.get_vm()->get_memory_channel_count(),
                                              is_link_fast ? UINT32_MAX : kMaxSlowLinkChannelCount));
  }
  request.set_is_external(request_.options().is_external());
  request.set_idle_timeout_ns(request_.options().pause_deadline_ns() + request_.options().hold_duration_ns() +
                              kIdleTimeoutMargin.count());
  co_return co_await destination_.prepare_handoff(std::move(request));
}

Task<Result<>> OutgoingMigration::converge_disks_and_memory() {
  const wire::MigrationOptions& options = request_.options();
  spawn_step(cache_sender_.send_rounds(attachment_.get_environment().cache_shard.get_link_priority()));
  hypervisor::VirtualMachine* vm = attachment_.get_vm();
  const Future<bool> memory_copied;
  if (vm != nullptr) {
    admission_.get_queue_estimator().start_sampling();
    const MemoryEnvironment environment = get_memory_environment(attachment_.get_environment());
    memory_sender_ = std::make_shared<MemorySender>(
        environment, destination_.get_memory_destination(environment), limiter_);
    spawn_step(vm->precopy_memory({.memory_link = memory_sender_,
                                   .pause_deadline = Duration(options.pause_deadline_ns()),
                                   .converge_timeout = Duration(options.converge_timeout_ns()),
                                   .interruptions = interruptions_,
                                   .external_copy_allowed = external_copy_allowed_,
                                   .release_oldest_limited_replies = std::bind_front(
                                       &attachment::AccessControl::release_oldest_limited_replies,
                                       &attachment_.get_access())}),
               memory_copied);
    CO_RETURN_IF_ERROR(co_await memory_sender_->open_connections());
  }
  status_.set_reason("waiting for the writeback of other VMs");
  co_await wait_for_writeback_slot_();
  CO_RETURN_IF_ERROR(co_await converge_disks());
  if (vm != nullptr && memory_sender_->get_channel_count() + (external_copy_allowed_ ? 1 : 0) > 0) {
    copy_coordinator_.emplace(get_id(), attachment_.get_environment().copy_schedulers.outgoing, *vm,
                              memory_sender_->get_state(), destination_, options.max_bytes_per_second() > 0);
    CO_RETURN_IF_ERROR(co_await defer_convergence());
  }
  if (vm != nullptr) {
    status_.set_reason("copying guest memory");
    co_await memory_copied.wait();
  }
  if (const uint64_t size = vm == nullptr ? 0 : vm->get_memory_usage().populated_bytes();
      size >= kMinOverlappedMemorySize && !external_copy_allowed_) {
    steps_.spawn(warm_cache_during_copy(size / 2));
    co_return {};
  }
  status_.set_reason("warming the destination's cache");
  co_await cache_sender_.wait_until_warm(Duration(options.converge_timeout_ns()));
  co_return {};
}

Task<Result<>> OutgoingMigration::converge_disks() {
  for (const auto& disk : attachment_.get_disks().get_caches()) {
    disk->start_convergence(limiter_);
  }
  return admission_.wait_until_converged();
}

// Lifts the write throttle while the copies of other VMs have the link. libvirt does not wait for its turn.
Task<Result<>> OutgoingMigration::defer_convergence() {
  const auto get_lead_time = [this] {
    const cache::WritebackStatus status = attachment_.get_disks().get_writeback_status();
    // A throttled guest takes up to half of the writeback rate.
    const double rate = status.writeback_bytes_per_second / 2;
    return kConvergenceLeadTime + (rate > 0 ? cache::compute_duration(status.dirty_bytes, rate) : 0s);
  };
  while (!external_copy_allowed_ && copy_coordinator_->estimate_wait() > 2 * get_lead_time()) {
    status_.set_reason(kLinkWaitReason);
    std::ranges::for_each(attachment_.get_disks().get_caches(), &cache::CachedDisk::stop_convergence);
    do {
      co_await sleep_for(kDeferralPollInterval);
    } while (copy_coordinator_->estimate_wait() > get_lead_time());
    CO_RETURN_IF_ERROR(co_await converge_disks());
  }
  co_return {};
}

// The hypervisor stops the guest when its copy ends, so that waits after max_memory_bytes.
Task<> OutgoingMigration::warm_cache_during_copy(uint64_t max_memory_bytes) {
  memory_sender_->set_byte_limit(max_memory_bytes);
  co_await cache_sender_.wait_until_warm(Duration(request_.options().converge_timeout_ns()));
  memory_sender_->set_byte_limit(UINT64_MAX);
}

Task<Result<>> OutgoingMigration::maintain_admission_until_stop() {
  const auto wait_for_stop = [this]() -> Task<Result<>> {
    co_await guest_stopped_.wait();
    co_return {};
  };
  co_return co_await race_tasks(wait_for_stop(),
                                admission_.maintain_admission(*attachment_.get_vm(), *memory_sender_));
}

Task<Result<>> OutgoingMigration::admit_external_copy() {
  if (external_copy_allowed_) {
    co_await external_copy_allowed_->wait();
    CO_RETURN_IF_ERROR(co_await destination_.admit_handoff());
  }
  co_return {};
}

// QEMU chooses when it stops the guest, and reports that only after the guest's disk requests have ended.
// Until then it appears frozen.
Task<> OutgoingMigration::release_replies_while_frozen() {
  std::shared_ptr<const void> limit_suspension;
  while (!co_await guest_stopped_.wait_until(get_time() + kMinFreezeDuration / 2)) {
    limit_suspension.reset();
    if (get_time() - interruptions_->start_time.value_or(get_time()) >= kMinFreezeDuration) {
      for (const auto& disk : attachment_.get_disks().get_caches()) {
        disk->release_held_replies();
      }
      // A hypervisor that can save its queue shows its stop at once, so its other freezes lift no limit.
      if (const auto& queue = admission_.get_queue_estimator().get_estimate();
          !queue || !queue->can_be_saved) {
        limit_suspension = attachment_.get_access().suspend_rate_limits();
      }
    }
  }
}

Task<Result<std::string>> OutgoingMigration::pause_guest() {
  if (attachment_.get_vm() == nullptr) {
    guest_stopped_.set_value(get_time());
    co_return "";
  }
  if (is_guard_enabled("admission_until_stop")) {
    spawn_step(maintain_admission_until_stop());
  }
  TaskScope scope;
  if (copy_coordinator_) {
    if (!external_copy_allowed_) {
      status_.set_reason(kLinkWaitReason);
      co_await copy_coordinator_->wait_for_start();
    }
    scope.spawn(copy_coordinator_->control_copy());
  }
  status_.set_reason("waiting for the hypervisor to copy memory and stop the guest");
  steps_.spawn(release_replies_while_frozen());
  spawn_step(admit_external_copy());
  reservation_task_.spawn(memory_sender_->maintain_reservation(
      std::bind_front(&DestinationClient::reserve_switchover, &destination_)));
  if (attachment_.get_vm()->can_repeat_requests()) {
    scope.spawn([this]() -> Task<> {
      const TimePoint stop_time = co_await guest_stopped_.wait();
      // QEMU resumes only with an empty queue, so the queue must end before an abort at the deadline.
      co_await attachment_.reject_slow_requests(
          stop_time + Duration(request_.options().pause_deadline_ns()) * 4 / 5,
          admission_.get_queue_estimator().get_saved_request_duration());
    });
  }
  co_return co_await attachment_.get_vm()->stop_for_switchover(guest_stopped_);
}

Task<Result<>> OutgoingMigration::release_guest(std::string vm_state) {
  co_await attachment_.get_access().quiesce_requests();
  co_await enter_phase(wire::MIGRATION_PHASE_RELEASE);
  const Future<bool> memory_sent;
  if (attachment_.get_vm() != nullptr) {
    spawn_step(attachment_.get_vm()->send_final_memory(), memory_sent);
  } else {
    memory_sent.set_value(true);
  }
  if (is_guard_enabled("final_flush")) {
    CO_RETURN_IF_ERROR(co_await attachment_.get_disks().flush_for_switchover());
  }
  wire::AcquireRequest& request = *commit_request_.mutable_acquire();
  CO_ASSIGN_OR_RETURN(*request.mutable_release(),
                      co_await attachment_.get_ownership().get_source().release_ownership(
                          get_id(), request_.destination_host()));

  co_await enter_phase(wire::MIGRATION_PHASE_ACQUIRE);
  co_await cache_sender_.add_final_updates(request);
  request.set_vm_state(std::move(vm_state));
  // Until then the hypervisor may resume the guest by itself, so the destination must not have the commit.
  co_await memory_sent.wait();
  co_return {};
}

Task<Result<>> OutgoingMigration::enforce_pause_deadline() {
  pause_start_time_ = co_await guest_stopped_.wait();
  limit_suspension_ = attachment_.get_access().suspend_rate_limits();
  cache_sender_.stop_rounds();
  admission_.get_queue_estimator().stop_sampling();
  for (const auto& disk : attachment_.get_disks().get_caches()) {
    disk->stop_convergence();
  }
  co_await sleep_until(*pause_start_time_ + get_pause_timeout());
  co_return make_error(ErrorCode::kTimeout, "the pause reached its deadline of {}",
                       format_duration(get_pause_timeout()));
}

// From here on the destination may run the guest, so only its answer or storage can decide the outcome.
Task<OutgoingMigration::Decision> OutgoingMigration::commit_handoff() {
  const auto wait_for_report = [](Future<bool> reported) -> Task<Decision> {
    co_await reported.wait();
    co_return Decision{wire::MIGRATION_OUTCOME_COMPLETED, ""};
  };
  return race_tasks(commit_or_revoke(), wait_for_report(resumption_reported_));
}

Task<OutgoingMigration::Decision> OutgoingMigration::commit_or_revoke() {
  const Duration pause_deadline(request_.options().pause_deadline_ns());
  const Decision decision = co_await wait_for_commit_outcome(*pause_start_time_ + get_pause_timeout() +
                                                             pause_deadline / kAnswerMarginDivisor);
  if (decision.outcome != wire::MIGRATION_OUTCOME_PENDING) {
    co_return decision;
  }
  // The destination has just answered, so it probably accepts a revocation, which needs no storage.
  if (attachment_.get_ownership().get_source().can_revoke_commit() && co_await revoke_commit()) {
    attachment_.get_ownership().get_source().record_commit_revocation();
    co_return Decision{wire::MIGRATION_OUTCOME_ABORTED,
                       fmt::format("the destination's hypervisor or its storage did not commit the handoff "
                                   "within the pause deadline of {}",
                                   format_duration(get_pause_timeout()))};
  }
  is_commit_revocable_ = false;
  co_return co_await wait_for_commit_outcome(get_time() + pause_deadline);
}

// Storage is not consulted meanwhile: it may show the RESUMED record of a destination that has aborted.
Task<bool> OutgoingMigration::revoke_commit() {
  revoked_token_ = destination_.get_token();
  before_revocation_();
  return destination_.revoke_commit(
      [this] { return attachment_.get_ownership().get_commit_probe().check_quorum_health(); });
}

// The outcome is PENDING if the destination answers at the pause deadline that it has not resumed.
// Storage is consulted from storage_time, or from the first failure of the request.
Task<OutgoingMigration::Decision> OutgoingMigration::wait_for_commit_outcome(TimePoint storage_time) {
  const Future<std::string> first_failure;
  co_return co_await race_tasks(repeat_commit(first_failure), consult_storage(first_failure, storage_time));
}

Task<OutgoingMigration::Decision> OutgoingMigration::repeat_commit(Future<std::string> first_failure) {
  const auto send_commit = [this] {
    const Duration remaining = *pause_start_time_ + get_pause_timeout() - get_time();
    commit_request_.set_elapsed_pause_ns((get_time() - get_pause_start_time()).count());
    commit_request_.set_timeout_ns(is_commit_revocable_ ? std::max<Duration>(remaining, 1ms).count() : 0);
    return destination_.commit_handoff(commit_request_);
  };
  Result<CommitResponse> response = co_await send_commit();
  while (!response) {
    first_failure.set_value(response.error().message);
    co_await sleep_for(kCommitRetryInterval);
    response = co_await send_commit();
  }
  if (const std::string& cause = response->details.surrender_cause();
      !cause.empty() && attachment_.get_ownership().get_source().can_revoke_commit()) {
    attachment_.get_ownership().get_source().record_commit_revocation();
    co_return Decision{wire::MIGRATION_OUTCOME_ABORTED,
                       fmt::format("destination {}: {}", request_.destination_host(), cause)};
  }
  if (response->group.state() == wire::GROUP_STATE_INCOMING) {
    co_return Decision{wire::MIGRATION_OUTCOME_PENDING, ""};
  }
  *status_.mutable_destination_group() = std::move(response->group);
  record_pause_breakdown(response->details.pause_breakdown());
  co_return Decision{wire::MIGRATION_OUTCOME_COMPLETED, ""};
}

Task<OutgoingMigration::Decision> OutgoingMigration::consult_storage(Future<std::string> first_failure,
                                                                     TimePoint start_time) {
  const auto failure = co_await first_failure.wait_until(start_time);
  const std::string reason =
      "commit failed: " +
      failure.value_or(fmt::format("the destination did not answer within the pause deadline of {}",
                                   format_duration(get_pause_timeout())));
  status_.set_reason("consulting storage: " + reason);
  switch (co_await attachment_.get_ownership().get_source().resolve_in_doubt()) {
    case ownership::InDoubtOutcome::kDestinationResumed:
      co_return Decision{wire::MIGRATION_OUTCOME_COMPLETED, ""};
    case ownership::InDoubtOutcome::kReacquired:
      co_return Decision{wire::MIGRATION_OUTCOME_ABORTED, reason};
    case ownership::InDoubtOutcome::kLost:
      co_return Decision{wire::MIGRATION_OUTCOME_FAILED, reason + "; another host owns the disks"};
  }
}

// The guest runs at once. Its requests that need storage wait until the group is reacquired.
Task<Result<>> OutgoingMigration::resume_on_source() {
  for (const auto& disk : attachment_.get_disks().get_caches()) {
    disk->end_handoff();
  }
  attachment_.get_access().set_mode(attachment::AccessMode::kOwner);
  std::vector<Task<Result<>>> tasks;
  tasks.push_back(attachment_.get_ownership().get_source().abort_release());
  if (attachment_.get_vm() != nullptr) {
    tasks.push_back(resume_vm());
  } else {
    limit_suspension_.reset();
  }
  return run_all(std::move(tasks));
}

// An unresponsive hypervisor must neither keep the migration pending nor cost the VM.
Task<Result<>> OutgoingMigration::resume_vm() {
  // The end of a memory copy may also wait for the guest's queue.
  limit_suspension_ = attachment_.get_access().suspend_rate_limits();
  const Result<> resumed = co_await attachment_.get_vm()->resume();
  limit_suspension_.reset();
  record_pause();
  if (!resumed && resumed.error().code == ErrorCode::kTimeout) {
    resume_delay_note_ = "; " + resumed.error().message;
    co_return {};
  }
  co_return resumed;
}

Task<> OutgoingMigration::enter_phase(wire::MigrationPhase phase) {
  record_phase_duration();
  status_.set_phase(phase);
  status_.clear_reason();
  log_debug("migration phase: migration_id={} epoch={} phase={}", get_id(),
            attachment_.get_ownership().get_epoch(), wire::get_enum_name(phase));
  if (phase == request_.options().hold_phase()) {
    co_await sleep_for(Duration(request_.options().hold_duration_ns()));
  }
}

void OutgoingMigration::record_phase_duration() {
  const TimePoint now = get_time();
  status_.set_phase_durations_ns(status_.phase(), (now - std::exchange(phase_start_time_, now)).count());
}

// Returns kNoDeadline if the guest runs.
TimePoint OutgoingMigration::get_pause_start_time() const {
  return interruptions_->start_time.value_or(pause_start_time_.value_or(kNoDeadline));
}

void OutgoingMigration::record_pause() {
  const TimePoint now = get_time();
  const Duration duration = now - std::min(get_pause_start_time(), now);
  status_.set_pause_ns(std::max(duration, interruptions_->longest_duration).count());
}

void OutgoingMigration::record_pause_breakdown(wire::PauseBreakdown destination_parts) {
  wire::PauseBreakdown& parts = *status_.mutable_pause_breakdown() = std::move(destination_parts);
  parts.set_flush_ns(status_.phase_durations_ns(wire::MIGRATION_PHASE_RELEASE));
  parts.set_transfer_ns(status_.phase_durations_ns(wire::MIGRATION_PHASE_ACQUIRE));
  const Duration release_duration(parts.flush_ns() + parts.transfer_ns());
  parts.set_stop_ns(
      std::max<Duration>(phase_start_time_ - release_duration - *pause_start_time_, 0s).count());
  const Duration destination_duration(parts.load_ns() + parts.storage_round_trip_ns() +
                                      parts.storage_queue_ns() + parts.storage_sync_ns() + parts.resume_ns());
  parts.set_peer_round_trip_ns(
      std::max<Duration>(get_time() - phase_start_time_ - destination_duration, 0s).count());
}

// A test's hold inside the pause extends the deadline, so that the handoff continues after it.
Duration OutgoingMigration::get_pause_timeout() const {
  const wire::MigrationOptions& options = request_.options();
  const bool is_hold_in_pause = options.hold_phase() >= wire::MIGRATION_PHASE_RELEASE;
  return Duration(options.pause_deadline_ns() + (is_hold_in_pause ? options.hold_duration_ns() : 0));
}

}  // namespace handoff::migration
