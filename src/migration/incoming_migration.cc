#include "migration/incoming_migration.h"

#include "common/checksum.h"
#include "common/guards.h"
#include "io/combinators.h"

namespace handoff::migration {
namespace {

constexpr Duration kPrepareTimeout = 12s;
// Without the surrender record, the source waits for the lease to expire instead.
constexpr Duration kSurrenderTimeout = 300ms;
constexpr Duration kMaxIdleTimeout = 72h;

}  // namespace

Duration measure_pause(TimePoint pause_start_time) {
  const TimePoint now = get_time();
  return now - std::min(pause_start_time, now);
}

IncomingMigration::IncomingMigration(Runtime& runtime, attachment::Attachment& attachment,
                                     wire::PrepareRequest request)
    : attachment_(attachment), request_(std::move(request)) {
  id_.set_migration_id(request_.migration_id());
  id_.set_group_id(request_.layout().group_id());
  id_.set_destination_token(runtime.generate_random());
}

IncomingMigration::~IncomingMigration() {
  fail_pending_requests({ErrorCode::kCancelled, "the incoming handoff has ended"});
  if (memory_receiver_) {
    memory_receiver_->close();
  }
}

Task<Result<>> IncomingMigration::run() {
  steps_.spawn([this]() -> Task<> { decision_.set_value(co_await run_until_commit()); });
  Result<> result = co_await decision_.wait();
  steps_.cancel_all();
  if (result && !recorded_.is_ready()) {
    steps_.spawn([this]() -> Task<> { recorded_.set_value(co_await record_resumed()); });
  }
  if (result) {
    result = co_await recorded_.wait();
  }
  if (result) {
    result = co_await resume_as_owner();
    resumed_.set_value(result);
    co_return result;
  }
  result.error().message = describe_failure(result.error());
  failure_ = result.error().message;
  fail_pending_requests(result.error());
  attachment_.destroy_vm();
  // The surrender fails the requests in flight, which an incoming export must repeat.
  attachment_.get_access().set_mode(attachment::AccessMode::kHeld);
  std::ignore =
      co_await run_with_timeout(attachment_.get_ownership().surrender(), kSurrenderTimeout, "surrender");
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

Result<std::shared_ptr<MemoryReceiver>> IncomingMigration::get_memory_receiver() const {
  if (!memory_receiver_) {
    return make_error(ErrorCode::kFailedPrecondition, "the handoff accepts no guest memory: migration_id={}",
                      id_.migration_id());
  }
  return memory_receiver_;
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
    const Result<> fitness = co_await attachment_.get_ownership().check_fitness();
    checked_.set_value(fitness ? check_network() : fitness);
  });
  return checked_;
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
  commit_requested_.set_value(true);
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

bool IncomingMigration::try_revoke_commit() {
  if (recorded_.is_ready() || !attachment_.get_ownership().check_can_surrender()) {
    return false;
  }
  const Error cause{ErrorCode::kCancelled, "the source revoked the commit"};
  steps_.cancel_all();
  request_abort(cause);
  recorded_.set_value(Failure(cause));
  return true;
}

Task<Result<>> IncomingMigration::run_until_commit() {
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await run_with_timeout(prepare_attachment(), kPrepareTimeout, "prepare"));
  prepared_.set_value(std::move(response));
  steps_.spawn(enforce_idle_timeout());

  CO_RETURN_IF_ERROR(co_await acquire_ownership(co_await acquire_requested_.wait()));
  // An abort is quicker before the source has sent the commit.
  CO_RETURN_IF_ERROR(check_network());
  acquired_.set_value({});

  co_await commit_requested_.wait();
  if (attachment_.get_vm() != nullptr) {
    CO_RETURN_IF_ERROR(co_await attachment_.get_vm()->check_responsive());
  }
  co_return check_network();
}

Task<Result<wire::PrepareResponse>> IncomingMigration::prepare_attachment() {
  wire::PrepareResponse response;
  *response.mutable_id() = id_;
  CO_RETURN_IF_ERROR(co_await attachment_.get_ownership().check_fitness());
  if (request_.has_vm()) {
    CO_RETURN_IF_ERROR(co_await attachment_.create_incoming_vm(request_.vm()));
    if (request_.vm().has_qemu()) {
      *response.mutable_machine() = attachment_.get_vm_spec()->qemu().machine();
    }
    response.set_is_network_pending(!check_network());
    if (auto stream = attachment_.get_vm()->get_memory_stream()) {
      memory_receiver_ = std::make_shared<MemoryReceiver>(std::move(stream));
    }
    steps_.spawn(abort_on_vm_exit());
  }
  co_return response;
}

Task<Result<>> IncomingMigration::acquire_ownership(wire::AcquireRequest request) {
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
    if (!is_guard_enabled("cache_retention")) {
      caches[index]->evict_shard_cache();
    }
  }
  std::vector<Task<Result<>>> tasks;
  if (commit_requested_.is_ready()) {
    committed_release_ = request.release();
  } else {
    tasks.push_back(attachment_.get_ownership().acquire_released(request.release()));
  }
  if (attachment_.get_vm() != nullptr) {
    tasks.push_back(attachment_.get_vm()->load_state(request.vm_state()));
  }
  co_return co_await run_all(std::move(tasks));
}

Task<Result<>> IncomingMigration::record_resumed() {
  replication::OwnershipGroup& ownership = attachment_.get_ownership();
  return committed_release_ ? ownership.resume_released(*committed_release_) : ownership.record_resumed();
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

void IncomingMigration::fail_pending_requests(const Error& cause) {
  prepared_.set_value(Failure(cause));
  checked_.set_value(Failure(cause));
  acquired_.set_value(Failure(cause));
  resumed_.set_value(Failure(cause));
}

}  // namespace handoff::migration
