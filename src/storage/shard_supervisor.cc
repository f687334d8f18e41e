#include "storage/shard_supervisor.h"

#include "base/common/log.h"
#include "base/io/race.h"
#include "protocol/methods/storage_methods.h"
#include "storage/engine/context.h"
#include "storage/identity/data_directory.h"
#include "storage/messages/peer_methods.h"

namespace handoff::storage {
namespace {

constexpr Duration kReopenInterval = 5s;
constexpr Duration kDirectoryCheckInterval = 1s;
// Longer than the release of the index's reserve takes.
constexpr int kFullCheckCount = 3;
// An outage of the device may end between an attempt and the test that follows it.
constexpr int kDamagingOpenCount = 3;

std::shared_ptr<BootRecord> open_boot_record(const ServerOptions& options, const ShardLocation& location) {
  if (options.open_boot_record) {
    auto record = options.open_boot_record(ServerId(location.identity.server_id()), location.shard_index);
    if (record) {
      return std::move(*record);
    }
    log_warning("every restart will leave the replicas unconfirmed: error={}", record.error().message);
  }
  return std::make_shared<BootRecord>();
}

}  // namespace

Task<Result<std::unique_ptr<ShardSupervisor>>> ShardSupervisor::create(
    Runtime& runtime, engine::DeviceThrottle& throttle,
    std::shared_ptr<engine::DeviceActivity> device_activity, ServerOptions options, ShardLocation location,
    Incarnation incarnation) {
  std::unique_ptr<ShardSupervisor> supervisor(new ShardSupervisor(
      runtime, throttle, std::move(device_activity), std::move(options), std::move(location), incarnation));
  const bool is_new = supervisor->location_.is_new;
  supervisor->scope_.spawn(
      [self = supervisor.get()]() -> Task<> { self->first_open_.set_value(co_await self->open_shard()); });
  const Result<> opened =
      co_await race_tasks(supervisor->first_open_.wait(), supervisor->wait_for_lack_of_space());
  if (!opened && (is_new || opened.error().code == ErrorCode::kFailedPrecondition)) {
    co_return Failure(opened.error());
  }
  supervisor->set_fault(opened);
  co_await supervisor->peer_witnesses_.load_entries();
  co_return std::move(supervisor);
}

ShardSupervisor::ShardSupervisor(Runtime& runtime, engine::DeviceThrottle& throttle,
                                 std::shared_ptr<engine::DeviceActivity> device_activity,
                                 ServerOptions options, ShardLocation location, Incarnation incarnation)
    : runtime_(runtime),
      throttle_(throttle),
      device_activity_(std::move(device_activity)),
      options_(std::move(options)),
      location_(std::move(location)),
      incarnation_(incarnation),
      boot_record_(open_boot_record(options_, location_)) {}

Result<std::string> ShardSupervisor::listen(const std::string& address) {
  ASSIGN_OR_RETURN(listener_, runtime_.get_network().listen_for_peers(address));
  scope_.spawn(supervise_shard());
  return listener_->get_address();
}

void ShardSupervisor::start_serving() {
  is_serving_ = true;
  if (shard_) {
    shard_->start_serving();
  }
}

ShardReport ShardSupervisor::make_report() const {
  return shard_ ? shard_->make_report() : ShardReport{.fault = fault_};
}

void ShardSupervisor::check_witnesses(const wire::Witnesses& witnesses) {
  for (const wire::ServerWitness& witness : witnesses) {
    if (witness.shard_index() != location_.shard_index) {
      continue;
    }
    wire::merge_witness(witnesses_, witness);
    if (shard_) {
      std::ignore = shard_->check_counter(witness);
    }
  }
}

void ShardSupervisor::request_reset() { reset_request_.set_value(true); }

Task<Result<>> ShardSupervisor::check_data_directory() {
  if (!options_.check_data_directory) {
    co_return {};
  }
  co_return co_await engine::run_on_worker(
      runtime_, [check = options_.check_data_directory, directory = location_.directory,
                 is_new = location_.is_new] { return check(directory, is_new); });
}

// A running engine opens, renames and deletes its files by path, so it would change another directory's.
Task<Error> ShardSupervisor::watch_data_directory() {
  while (true) {
    co_await sleep_for(kDirectoryCheckInterval);
    if (Result<> checked = co_await check_data_directory(); !checked) {
      co_return std::move(checked.error());
    }
  }
}

Task<Result<>> ShardSupervisor::wait_for_lack_of_space() {
  for (int full_count = 0; full_count < kFullCheckCount;) {
    co_await sleep_for(kDirectoryCheckInterval);
    const auto usage = co_await runtime_.get_file_system().get_space_usage(options_.data_directory);
    full_count = usage && usage->available_bytes < kMiB ? full_count + 1 : 0;
  }
  co_return make_error(ErrorCode::kNoSpace, "the engine is waiting for free space in {}",
                       options_.data_directory);
}

Task<Result<>> ShardSupervisor::open_shard() {
  CO_RETURN_IF_ERROR(co_await check_data_directory());
  auto shard = co_await Shard::open(runtime_, throttle_, device_activity_, options_, location_, *boot_record_,
                                    lost_counter_);
  const DataDirectory directory(runtime_.get_file_system(), options_.data_directory);
  if (!shard && shard.error().code == ErrorCode::kNotFound &&
      co_await directory.has_damaged_shard(location_.directory)) {
    // Other replicas wait for missing files, but these cannot return.
    co_return make_error(ErrorCode::kCorruption, "the replacement of a damaged engine was interrupted: {}",
                         shard.error().message);
  }
  if (!shard) {
    co_return Failure(co_await classify_repeated_error(classify_open_error(std::move(shard.error()))));
  }
  unreadable_open_count_ = 0;
  shard_ = std::move(*shard);
  location_.is_new = false;
  lost_counter_.reset();
  for (const wire::ServerWitness& witness : witnesses_) {
    std::ignore = shard_->check_counter(witness);
  }
  if (is_serving_) {
    shard_->start_serving();
  }
  co_return {};
}

Task<Error> ShardSupervisor::classify_repeated_error(Error error) {
  FileSystem& file_system = runtime_.get_file_system();
  // The index may have a device of its own.
  const bool is_unreadable =
      co_await is_error_on_working_device(file_system, location_.directory + "/data", error) &&
      co_await is_error_on_working_device(file_system, location_.directory + "/index", error);
  unreadable_open_count_ = is_unreadable ? unreadable_open_count_ + 1 : 0;
  if (unreadable_open_count_ >= kDamagingOpenCount) {
    error.code = ErrorCode::kCorruption;
  }
  co_return error;
}

Task<Result<>> ShardSupervisor::reset_shard() {
  // An engine below an empty mount point would be hidden by the next mount.
  CO_RETURN_IF_ERROR(co_await check_data_directory());
  // After a failed reset, the directory has nothing of value.
  const DataDirectory directory(runtime_.get_file_system(), options_.data_directory);
  CO_RETURN_IF_ERROR(location_.is_new ? co_await directory.delete_files(location_.directory)
                                      : co_await directory.retain_damaged_shard(location_.directory,
                                                                                runtime_.generate_random()));
  location_.is_new = true;
  lost_counter_ = lost_counter_.value_or(0);
  for (const wire::ServerWitness& witness : witnesses_) {
    lost_counter_ = std::max(*lost_counter_, witness.durable_counter());
  }
  log_warning("replacing the engine of a damaged shard: name={} shard_index={}", options_.name,
              location_.shard_index);
  co_return co_await open_shard();
}

Task<> ShardSupervisor::supervise_shard() {
  const auto finish_first_open = [this]() -> Task<> { set_fault(co_await first_open_.wait()); };
  const auto wait_for_retry = [this]() -> Task<> {
    co_await reset_request_.wait_until(get_time() + kReopenInterval);
  };
  co_await (first_open_.is_ready() ? finish_first_open() : wait_while_offline(finish_first_open()));
  while (true) {
    if (shard_) {
      set_fault(co_await serve_until_failure());
    }
    reset_request_ = {};
    if (fault_) {
      co_await wait_while_offline(wait_for_retry());
    }
    set_fault(co_await (reset_request_.is_ready() || location_.is_new ? reset_shard() : open_shard()));
  }
}

// Returns no error after a rollback, because the engine is intact.
Task<Result<>> ShardSupervisor::serve_until_failure() {
  accept_requests(shard_->get_server());
  const Error failure = co_await race_tasks(shard_->wait_for_failure(), watch_data_directory());
  lost_counter_ = shard_->get_lost_counter();
  wire::merge_witness(witnesses_, shard_->get_witness());
  shard_.reset();
  if (!lost_counter_) {
    co_return Failure(failure);
  }
  log_error("quarantined: name={} shard_index={} cause={}", options_.name, location_.shard_index,
            failure.message);
  co_return {};
}

Task<> ShardSupervisor::wait_while_offline(Task<> wait) {
  rpc::Server server(runtime_);
  server.register_handler(
      wire::kProbe, [this](rpc::Call<wire::ProbeRequest>) -> Task<Result<rpc::Reply<wire::LogResponse>>> {
        co_return make_error(ErrorCode::kUnavailable, "shard {} is offline: {}", location_.shard_index,
                             fault_->message);
      });
  accept_requests(server);
  co_await wait;
}

void ShardSupervisor::accept_requests(rpc::Server& server) {
  server.register_handler(
      wire::kIdentify,
      [this](rpc::Call<wire::IdentifyRequest>) -> Task<Result<rpc::Reply<wire::IdentifyResponse>>> {
        rpc::Reply<wire::IdentifyResponse> reply;
        reply.message.set_server_id(location_.identity.server_id());
        reply.message.set_incarnation(incarnation_);
        co_return std::move(reply);
      });
  server.register_handler(wire::kRecordCounters,
                          [this](rpc::Call<wire::RecordCountersRequest> call)
                              -> Task<Result<rpc::Reply<wire::RecordCountersResponse>>> {
                            CO_RETURN_IF_ERROR(check_sender_name(call.message.name(), call.peer));
                            CO_ASSIGN_OR_RETURN(auto response, peer_witnesses_.record_counters(call.message));
                            co_return rpc::Reply<wire::RecordCountersResponse>{std::move(response)};
                          });
  server.accept_from(listener_);
}

void ShardSupervisor::set_fault(const Result<>& status) {
  if (status && fault_) {
    log_info("shard is online again: name={} shard_index={}", options_.name, location_.shard_index);
  } else if (!status && (!fault_ || fault_->code != status.error().code)) {
    log_error("quarantined: name={} shard_index={} is_offline=true cause={}", options_.name,
              location_.shard_index, status.error().message);
  }
  fault_ = status ? std::nullopt : std::optional(status.error());
}

}  // namespace handoff::storage
