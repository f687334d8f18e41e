#include "host/migration/incoming_migration.h"

#include "base/common/guards.h"
#include "base/io/combinators.h"
#include "base/memory/checksum.h"
#include "protocol/methods/migration_methods.h"

namespace handoff::migration {
namespace {

// Without the surrender record, the source waits for the lease to expire instead.
constexpr Duration kAcquisitionAbortTimeout = 300ms;
constexpr Duration kMaxIdleTimeout = 72h;
constexpr Duration kLayerMapTimeout = 3s;
// The RESUMED record proves nothing about the data logs, so it follows a check of all logs that is at most
// this old. The source requests one twice as often, so only a long pause includes a check.
constexpr Duration kMaxCheckAge = 200ms;

}  // namespace

Duration measure_pause(TimePoint pause_start_time) {
  const TimePoint now = get_time();
  return now - std::min(pause_start_time, now);
}

IncomingMigration::IncomingMigration(Runtime& runtime, attachment::Attachment& attachment,
                                     wire::PrepareRequest request, std::function<void()> on_resuming_change)
    : attachment_(attachment),
      request_(std::move(request)),
      on_resuming_change_(std::move(on_resuming_change)) {
  id_.set_migration_id(request_.migration_id());
  id_.set_group_id(request_.layout().group_id());
  id_.set_destination_token(runtime.generate_random());
  if (request_.is_external()) {
    external_start_ = {.disk_request_held = attachment.get_access().get_first_held_request()};
  }
}

IncomingMigration::~IncomingMigration() {
  fail_pending_requests({ErrorCode::kCancelled, "the incoming handoff has ended"});
}

Task<Result<>> IncomingMigration::run() {
  steps_.spawn([this]() -> Task<> { decision_.set_value(co_await run_until_commit()); });
  Result<> result = co_await decision_.wait();
  steps_.cancel_all();
  switchover_ticket_.reset();
  copy_ticket_.reset();
  const TimePoint load_end_time = get_time();
  if (result && !recorded_.is_ready()) {
    set_resuming(true);
    steps_.spawn([this]() -> Task<> {
      recorded_.set_value(co_await attachment_.get_ownership().get_destination().resume_released(release_));
    });
  }
  if (result) {
    result = co_await recorded_.wait();
  }
  wire::CommitDetails details;
  if (result) {
    const TimePoint record_time = get_time();
    result = co_await resume_as_owner();
    wire::PauseBreakdown& breakdown = *details.mutable_pause_breakdown();
    breakdown.set_load_ns((load_end_time - commit_time_).count());
    const wire::FlowFeedback feedback = attachment_.get_ownership().get_destination().get_resume_feedback();
    const Duration queue_duration = feedback.queue_us() * 1us;
    const Duration sync_duration = feedback.service_us() * 1us;
    breakdown.set_storage_queue_ns(queue_duration.count());
    breakdown.set_storage_sync_ns(sync_duration.count());
    breakdown.set_storage_round_trip_ns(
        std::max<Duration>(record_time - load_end_time - queue_duration - sync_duration, 0s).count());
    breakdown.set_resume_ns((get_time() - record_time).count());
    commit_details_.set_value(std::move(details));
    resumed_.set_value(result);
    co_return result;
  }
  set_resuming(false);
  result.error().message = describe_failure(result.error());
  failure_ = result.error().message;
  if (attachment_.get_ownership().get_destination().check_can_abort()) {
    details.set_surrender_cause(*failure_);
    commit_details_.set_value(std::move(details));
  }
  fail_pending_requests(result.error());
  attachment_.destroy_vm();
  // The surrender fails the requests in flight, which an incoming export must repeat.
  attachment_.get_access().set_mode(attachment::AccessMode::kHeld);
  std::ignore = co_await run_with_timeout(attachment_.get_ownership().get_destination().abort_acquisition(),
                                          kAcquisitionAbortTimeout, "surrender");
  co_return result;
}

Result<wire::CacheUpdateResult> IncomingMigration::update_cache(const wire::UpdateCacheRequest& request,
                                                                const Buffer& payload) {
  last_request_time_ = get_time();
  const auto& caches = attachment_.get_disks().get_caches();
  if (has_started_acquiring() || decision_.is_ready()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the handoff accepts no more cache updates: migration_id={}", id_.migration_id());
  }
  if (request.disk_index() >= caches.size() ||
      compute_crc32c(payload.as_span()) != request.payload_crc32c()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cache update has a bad disk_index or checksum: disk_index={} disk_count={}",
                      request.disk_index(), caches.size());
  }
  return caches[request.disk_index()]->apply_update(request.update(), payload);
}

Result<wire::CheckNetworkResponse> IncomingMigration::poll_network() {
  last_request_time_ = get_time();
  wire::CheckNetworkResponse response;
  if (const Result<> connected = check_network(); !connected) {
    if (connected.error().code != ErrorCode::kUnavailable) {
      return Failure(connected.error());
    }
    response.set_wait_reason(connected.error().message);
  }
  return response;
}

Result<> IncomingMigration::check_network() const {
  return attachment_.get_vm() == nullptr ? Result<>() : attachment_.get_vm()->check_network();
}

Future<Result<>> IncomingMigration::request_check() {
  last_request_time_ = get_time();
  check_.cancel_all();
  std::exchange(checked_, {}).set_value(make_error(ErrorCode::kCancelled, "a later check has started"));
  check_.spawn([this]() -> Task<> {
    const Result<> fitness = co_await check_storage();
    checked_.set_value(fitness ? check_network() : fitness);
  });
  return checked_;
}

bool IncomingMigration::reserve_switchover(bool is_needed) {
  if (!is_needed || decision_.is_ready()) {
    switchover_ticket_.reset();
    return false;
  }
  TicketQueue& queue =
      attachment_.get_environment().cache_shard.get_link_priority().get_incoming_switchovers();
  if (!switchover_ticket_) {
    switchover_ticket_ = queue.take_ticket();
  }
  return queue.count_predecessors(switchover_ticket_) == 0;
}

// A waiting copy either starts or leaves the queue, because its source may meanwhile start another one.
wire::ScheduleCopyResponse IncomingMigration::schedule_copy(wire::CopyDemand demand) {
  hypervisor::CopyScheduler& scheduler = attachment_.get_environment().copy_schedulers.incoming;
  const bool is_waiting = demand.stage() == wire::COPY_STAGE_WAITING;
  if (is_waiting || !copy_ticket_) {
    copy_ticket_ = scheduler.take_ticket();
  }
  const auto decision = scheduler.update_copy(copy_ticket_, demand, get_time());
  if ((is_waiting && !decision.may_send) || decision_.is_ready()) {
    copy_ticket_.reset();
  } else if (is_waiting) {
    demand.set_stage(wire::COPY_STAGE_FIRST_PASS);
    scheduler.update_copy(copy_ticket_, demand, get_time());
  }
  wire::ScheduleCopyResponse response;
  response.set_may_send(decision.may_send);
  response.set_is_shared(decision.is_shared);
  return response;
}

Future<Result<>> IncomingMigration::request_acquire(wire::AcquireRequest request) {
  last_request_time_ = get_time();
  acquire_requested_.set_value(std::move(request));
  return acquired_;
}

Future<Result<>> IncomingMigration::request_commit(const wire::CommitRequest& request) {
  if (request.elapsed_pause_ns() > 0) {
    const Duration elapsed(std::min<uint64_t>(request.elapsed_pause_ns(), kMaxIdleTimeout.count()));
    pause_start_time_ = std::min(pause_start_time_, get_time() - elapsed);
  }
  if (!commit_requested_.is_ready()) {
    commit_time_ = get_time();
    commit_requested_.set_value(true);
  }
  if (request.has_acquire()) {
    request_acquire(request.acquire());
  }
  return resumed_;
}

// A hypervisor that rejects the memory stream closes it before it exits, so the source may react first.
std::string IncomingMigration::describe_failure(const Error& cause) const {
  if (failure_) {
    return *failure_;
  }
  const std::string output = attachment_.get_vm() == nullptr ? "" : attachment_.get_vm()->read_error_output();
  return cause.message.find(output) == std::string::npos
             ? cause.message + "; the incoming VM reported: " + output
             : cause.message;
}

void IncomingMigration::request_abort(Error cause) { decision_.set_value(Failure(std::move(cause))); }

bool IncomingMigration::can_revoke_commit() const {
  return !recorded_.is_ready() && attachment_.get_ownership().get_destination().check_can_abort();
}

void IncomingMigration::revoke_commit() {
  const Error cause{ErrorCode::kCancelled, "the source revoked the commit"};
  set_resuming(false);
  steps_.cancel_all();
  request_abort(cause);
  recorded_.set_value(Failure(cause));
}

Task<Result<>> IncomingMigration::run_until_commit() {
  CO_ASSIGN_OR_RETURN(
      auto response,
      co_await run_with_timeout(prepare_attachment(), wire::get_prepare_timeout(request_), "prepare"));
  prepared_.set_value(std::move(response));
  steps_.spawn(enforce_idle_timeout());
  if (external_start_) {
    // libvirt sends the memory as soon as the VM exists.
    co_await admitted_.wait();
    CO_RETURN_IF_ERROR(co_await create_vm());
    attachment_.get_access().set_mode(attachment::AccessMode::kHeld);
  }

  CO_RETURN_IF_ERROR(co_await load_guest(co_await acquire_requested_.wait()));
  // An abort is quicker before the source has sent the commit.
  CO_RETURN_IF_ERROR(check_network());
  acquired_.set_value({});

  co_await commit_requested_.wait();
  if (get_time() - check_time_ > kMaxCheckAge) {
    CO_RETURN_IF_ERROR(co_await check_storage());
  }
  if (attachment_.get_vm() != nullptr) {
    CO_RETURN_IF_ERROR(co_await attachment_.get_vm()->check_responsive());
  }
  co_return check_network();
}

Task<Result<wire::PrepareResponse>> IncomingMigration::prepare_attachment() {
  wire::PrepareResponse response;
  *response.mutable_id() = id_;
  CO_RETURN_IF_ERROR(co_await check_storage());
  // The guest's first reads after the pause then need no further request.
  co_await attachment_.get_disks().load_layer_maps(kLayerMapTimeout);
  if (request_.has_vm() && !external_start_) {
    CO_RETURN_IF_ERROR(co_await create_vm());
    if (request_.vm().has_qemu()) {
      *response.mutable_machine() = attachment_.get_vm_spec()->qemu().machine();
    }
    CO_ASSIGN_OR_RETURN(const auto listener,
                        co_await attachment_.get_vm()->listen_for_memory(request_.memory_channel_count()));
    CO_RETURN_IF_ERROR(co_await memory_receiver_.set_listener(listener, request_.memory_channel_count()));
    response.set_memory_channel_count(listener.channel_count);
    response.set_migration_address(attachment_.get_environment().migration_address);
    response.set_is_network_pending(!check_network());
  }
  co_return response;
}

Task<Result<>> IncomingMigration::create_vm() {
  CO_RETURN_IF_ERROR(co_await attachment_.create_incoming_vm(request_.vm(), external_start_));
  vm_created_.set_value({});
  steps_.spawn(abort_on_vm_exit());
  co_return {};
}

Task<Result<>> IncomingMigration::check_storage() {
  CO_RETURN_IF_ERROR(co_await attachment_.get_ownership().get_destination().check_fitness());
  check_time_ = get_time();
  co_return {};
}

Task<Result<>> IncomingMigration::load_guest(wire::AcquireRequest request) {
  const auto& caches = attachment_.get_disks().get_caches();
  if (std::cmp_not_equal(request.updates_size(), caches.size()) ||
      request.release().migration_id() != id_.migration_id()) {
    co_return make_error(
        ErrorCode::kInvalidArgument,
        "acquire request does not match the handoff: update_count={} disk_count={} migration_id={}",
        request.updates_size(), caches.size(), request.release().migration_id());
  }
  attachment_.get_access().set_mode(attachment::AccessMode::kHeld);
  for (int index = 0; index < request.updates_size(); ++index) {
    const wire::FinalUpdate& last = request.updates(index);
    CO_RETURN_IF_ERROR(caches[index]->apply_update(last.update(), Buffer::copy_from(last.payload())));
  }
  release_ = std::move(*request.mutable_release());
  if (attachment_.get_vm() != nullptr) {
    CO_RETURN_IF_ERROR(co_await attachment_.get_vm()->load_state(std::move(*request.mutable_vm_state())));
  }
  co_return {};
}

Task<Result<>> IncomingMigration::resume_as_owner() {
  attachment_.get_access().set_mode(attachment::AccessMode::kOwner);
  if (attachment_.get_vm() != nullptr) {
    attachment_.get_run_lease().end_incoming();
    CO_RETURN_IF_ERROR(co_await attachment_.get_vm()->resume());
  }
  attachment_.set_incoming_pause(measure_pause(pause_start_time_));
  co_return {};
}

Task<> IncomingMigration::enforce_idle_timeout() {
  const Duration timeout(std::min<uint64_t>(request_.idle_timeout_ns(), kMaxIdleTimeout.count()));
  last_request_time_ = get_time();
  while (get_time() < last_request_time_ + timeout) {
    co_await sleep_until(last_request_time_ + timeout);
  }
  request_abort({ErrorCode::kTimeout, "the handoff made no progress within its idle timeout"});
}

Task<> IncomingMigration::abort_on_vm_exit() {
  const hypervisor::VmExit exit = co_await attachment_.get_vm()->wait_for_exit();
  request_abort({ErrorCode::kFailedPrecondition, "the incoming VM exited: " + exit.reason});
}

void IncomingMigration::set_resuming(bool is_resuming) {
  if (std::exchange(is_resuming_, is_resuming) != is_resuming) {
    on_resuming_change_();
  }
}

void IncomingMigration::fail_pending_requests(const Error& cause) {
  prepared_.set_value(Failure(cause));
  vm_created_.set_value(Failure(cause));
  checked_.set_value(Failure(cause));
  acquired_.set_value(Failure(cause));
  commit_details_.set_value({});
  resumed_.set_value(Failure(cause));
}

}  // namespace handoff::migration
