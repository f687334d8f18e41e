#include "storage/server.h"

#include <ranges>

#include "base/common/log.h"
#include "base/common/names.h"
#include "base/common/version.h"
#include "base/io/combinators.h"
#include "protocol/cluster_id.h"
#include "protocol/limits.h"
#include "protocol/methods/report_methods.h"
#include "storage/catch_up/lost_writes.h"
#include "storage/engine/context.h"

namespace handoff::storage {
namespace {

// How long a start waits for a list of unreachable controllers.
constexpr Duration kStartupReportTimeout = 1500ms;
constexpr Duration kWitnessRetryInterval = 100ms;
constexpr size_t kPeerCountPerReport = 4;
constexpr size_t kMaxLostWriteLogCount = 128;
constexpr Duration kRetryInterval = 5s;

}  // namespace

Server::Server(const std::vector<Runtime*>& runtimes, ServerOptions options)
    : runtimes_(runtimes),
      runtime_(*runtimes.front()),
      options_(std::move(options)),
      directory_(runtime_.get_file_system(), options_.data_directory),
      controller_(runtime_, options_.controller_addresses),
      throttle_(options_.device_limits),
      shards_(runtimes) {}

Task<Result<>> Server::start() {
  CO_RETURN_IF_ERROR(co_await load_identity());
  CO_RETURN_IF_ERROR(co_await open_shards());
  co_await catalog_witness_.load_witness();
  CO_ASSIGN_OR_RETURN(retained_server_ids_, co_await directory_.list_retained_ids());
  // All shards pass the same address, also if its port is 0.
  const auto listen = [address =
                           options_.listen_address](ShardSupervisor& shard) -> Task<Result<std::string>> {
    co_return shard.listen(address);
  };
  std::string bound_address;
  for (size_t index = 0; index < shards_.size(); ++index) {
    CO_ASSIGN_OR_RETURN(bound_address, co_await shards_.call(runtime_, index, listen));
  }
  descriptor_.set_server_id(identity_.server_id());
  descriptor_.set_name(options_.name);
  descriptor_.set_zone(options_.zone);
  descriptor_.set_address(options_.advertise_address.empty() ? bound_address : options_.advertise_address);
  descriptor_.set_shard_count(identity_.shard_count());
  scope_.spawn([this]() -> Task<> {
    refusal_.set_value((co_await run_until_refused()).error());
    is_serving_ = false;
  });
  co_return {};
}

Task<> Server::stop() {
  is_serving_ = false;
  scope_.cancel_all();
  deletion_scope_.cancel_all();
  identity_scope_.cancel_all();
  catalog_witness_.stop_writing();
  std::ignore = co_await shards_.stop();
}

Task<wire::StorageStatus> Server::collect_status() { co_return build_status(co_await collect_reports()); }

Task<MetricsSnapshot> Server::collect_metrics() {
  const std::vector<ShardReport> reports = co_await collect_reports();
  co_return build_metrics(build_status(reports), reports);
}

// A file below an empty mount point would be hidden by the next mount.
Task<Result<>> Server::check_data_directory() {
  if (!options_.check_data_directory) {
    co_return {};
  }
  co_return co_await engine::run_on_worker(
      runtime_,
      [check = options_.check_data_directory, path = options_.data_directory] { return check(path, false); });
}

Task<Result<>> Server::load_identity() {
  Result<ServerIdentity> stored = co_await directory_.load_identity();
  if (!stored && stored.error().code == ErrorCode::kNotFound) {
    identity_.set_format_version(kFormatVersion);
    identity_.set_server_id(std::max<uint64_t>(runtime_.generate_random(), 1));
    identity_.set_shard_count(shards_.size());
    identity_.set_is_formatting(true);
    co_return co_await directory_.write_identity(identity_);
  }
  CO_ASSIGN_OR_RETURN(identity_, std::move(stored));
  if (identity_.shard_count() != shards_.size()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{} was formatted with --shards {}, not {}",
                         options_.data_directory, identity_.shard_count(), shards_.size());
  }
  if (!identity_.name().empty() && identity_.name() != options_.name) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} is the data directory of storage server {}, or a copy of it; {} needs its own "
                         "or an empty one",
                         options_.data_directory, quote_text(identity_.name()), options_.name);
  }
  // Before an engine writes, so that an earlier release refuses the directory.
  if (identity_.format_version() < kFormatVersion) {
    identity_.set_format_version(kFormatVersion);
    co_return co_await directory_.write_identity(identity_);
  }
  co_return {};
}

Task<Result<>> Server::open_shards() {
  CO_RETURN_IF_ERROR(co_await shards_.start([this, identity = identity_](size_t index) {
    return ShardSupervisor::create(
        *runtimes_[index], throttle_, device_activity_, options_,
        {identity, index, directory_.get_shard_path(ServerId(identity.server_id()), index),
         identity.is_formatting()},
        incarnation_);
  }));
  if (!identity_.is_formatting()) {
    co_return {};
  }
  identity_.clear_is_formatting();
  co_return co_await directory_.write_identity(identity_);
}

Task<std::vector<ShardReport>> Server::collect_reports() {
  const auto make_report = [](ShardSupervisor& shard) -> Task<Result<ShardReport>> {
    co_return shard.make_report();
  };
  std::vector<ShardReport> reports;
  for (size_t index = 0; index < shards_.size(); ++index) {
    Result<ShardReport> report = co_await shards_.call(runtime_, index, make_report);
    if (!report) {
      co_return std::vector<ShardReport>();
    }
    reports.push_back(std::move(*report));
  }
  co_return std::move(reports);
}

Task<> Server::call_shards(std::function<void(ShardSupervisor&)> function) {
  const auto call_shard = [function](ShardSupervisor& shard) -> Task<Result<>> {
    function(shard);
    co_return {};
  };
  // A call fails only while the server stops.
  std::ignore = co_await run_all(shards_.call_all(runtime_, call_shard));
}

wire::StorageStatus Server::build_status(std::span<const ShardReport> reports) const {
  wire::StorageStatus status;
  *status.mutable_server() = descriptor_;
  status.set_cluster_id(identity_.cluster_id());
  status.set_incarnation(incarnation_);
  status.set_failure_domain(options_.failure_domain.empty() ? options_.machine : options_.failure_domain);
  status.set_machine(options_.machine);
  status.set_software_version(get_software_version());
  status.set_boot_id(options_.boot_id);
  status.mutable_machine_addresses()->Assign(options_.machine_addresses.begin(),
                                             options_.machine_addresses.end());
  status.set_platform(options_.platform);
  status.set_certificate_expiry_time_ns(options_.get_certificate_expiry_time_ns());
  status.set_link_bytes_per_second(options_.link_bytes_per_second);
  status.set_max_bytes_per_second(options_.device_limits.bytes_per_second);
  status.mutable_retained_server_ids()->Add(retained_server_ids_.begin(), retained_server_ids_.end());
  status.mutable_damaged_directories()->Add(damaged_directories_.begin(), damaged_directories_.end());
  std::ranges::copy(lost_write_log_ids_ | std::views::take(kMaxLostWriteLogCount),
                    google::protobuf::RepeatedFieldBackInserter(status.mutable_lost_write_log_ids()));
  add_shard_totals(status, reports);
  add_shard_states(status, reports);
  return status;
}

Task<Result<>> Server::run_until_refused() {
  CO_RETURN_IF_ERROR(co_await consult_witnesses());
  co_await call_shards(&ShardSupervisor::start_serving);
  is_serving_ = true;
  log_info("serving: name={} server_id={:016x} address={}", descriptor_.name(), descriptor_.server_id(),
           descriptor_.address());
  TaskScope scope;
  scope.spawn(repeat_peer_report());
  co_return co_await repeat_controller_report();
}

Task<Result<>> Server::repeat_controller_report() {
  for (TimePoint start_time = get_time();;) {
    // A new leader serves its API once every node has reported.
    co_await sleep_until(start_time +
                         (controller_.has_failed() ? wire::kReportRetryInterval : wire::kReportInterval));
    start_time = get_time();
    CO_RETURN_IF_ERROR(co_await report_to_controller());
  }
}

Task<> Server::repeat_peer_report() {
  while (true) {
    co_await sleep_for(wire::kReportInterval);
    co_await report_to_peers(kPeerCountPerReport);
  }
}

// A replica is part of a quorum only together with a peer, so this wait costs no availability unless the
// peers are partitioned from each other and from the controller.
Task<Result<>> Server::consult_witnesses() {
  // At a new address the directory may be a copy, whose counters would make the original look rolled back.
  // Nobody uses that address until the controller has published it.
  const bool needs_admission = !options_.controller_addresses.empty() && !identity_.address().empty() &&
                               identity_.address() != descriptor_.address();
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const Result<> reported =
        co_await run_with_timeout(report_to_controller(), kStartupReportTimeout, "report");
    if (!reported && reported.error().code != ErrorCode::kTimeout) {
      co_return reported;
    }
    if (is_admitted_ || !needs_admission) {
      const bool has_peer_answered = co_await report_to_peers(std::numeric_limits<size_t>::max());
      if (is_admitted_ || has_peer_answered) {
        co_return {};
      }
    }
    if (is_first_attempt) {
      log_warning("not serving until {}: name={}",
                  needs_admission ? "a controller accepts the new address" : "a controller or a peer answers",
                  options_.name);
    }
    co_await sleep_for(kWitnessRetryInterval);
  }
}

Task<Result<>> Server::report_to_controller() {
  wire::StorageStatus status = co_await collect_status();
  // Twice the duration also covers the leases that were granted shortly after the response.
  if (static_cast<uint64_t>((get_time() - max_run_lease_time_).count()) / 2 > max_run_lease_ns_) {
    max_run_lease_ns_ = 0;
  }
  status.set_max_run_lease_ns(max_run_lease_ns_);
  *status.mutable_catalog() = catalog_witness_.get_witness();
  auto response = co_await controller_.call(wire::kReportStorage, status, WitnessExchange::kCallTimeout);
  if (!response) {
    co_return response.error().code == ErrorCode::kFailedPrecondition ? Failure(response.error())
                                                                      : Result<>();
  }
  const Result<> same_cluster = wire::check_cluster_id(
      options_.data_directory, ClusterId(identity_.cluster_id()), ClusterId(response->cluster_id()));
  // If this server has been serving, it is the controller that has changed, and guests must not lose storage.
  if (!same_cluster && is_serving_) {
    if (!std::exchange(has_foreign_controller_, true)) {
      log_error("ignoring the controller: error={}", same_cluster.error().message);
    }
    co_return {};
  }
  CO_RETURN_IF_ERROR(same_cluster);
  catalog_witness_.merge_witness(response->catalog());
  if (response->max_run_lease_ns() >= max_run_lease_ns_) {
    max_run_lease_ns_ = response->max_run_lease_ns();
    max_run_lease_time_ = get_time();
  }
  if (response->is_quarantined()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "server_id={:016x} is quarantined, and only a newer controller can reinstate it",
                         identity_.server_id());
  }
  co_await apply_response(std::move(*response));
  co_return {};
}

Task<> Server::apply_response(wire::StorageReportResponse response) {
  response.mutable_witnesses()->MergeFrom(wire::make_witnesses(response.witnessed_counters()));
  co_await check_witnesses(response.witnesses());
  is_admitted_ = true;
  has_foreign_controller_ = false;
  if (identity_scope_.empty()) {
    identity_scope_.spawn(store_admission(ClusterId(response.cluster_id())));
  }
  for (const uint32_t shard_index : response.resettable_shard_indexes()) {
    const auto request_reset = [](ShardSupervisor& shard) -> Task<Result<>> {
      shard.request_reset();
      co_return {};
    };
    if (shard_index < shards_.size()) {
      std::ignore = co_await shards_.call(runtime_, shard_index, request_reset);
    }
  }
  if (deletion_scope_.empty()) {
    deletion_scope_.spawn([this, response = std::move(response)]() -> Task<> {
      co_await list_lost_writes();
      if (const Result<> deleted = co_await delete_released_files(response); !deleted) {
        log_warning("cannot list or delete quarantined files: error={}", deleted.error().message);
        co_await sleep_for(kRetryInterval);
      }
    });
  }
}

Task<bool> Server::report_to_peers(size_t max_peer_count) {
  const std::vector<ShardReport> reports = co_await collect_reports();
  const auto witnesses = co_await peers_.report_to_peers(build_status(reports), reports, max_peer_count);
  if (witnesses) {
    co_await check_witnesses(*witnesses);
  }
  co_return witnesses.has_value();
}

Task<> Server::check_witnesses(wire::Witnesses witnesses) {
  const auto shared = std::make_shared<const wire::Witnesses>(std::move(witnesses));
  return call_shards([shared](ShardSupervisor& shard) { shard.check_witnesses(*shared); });
}

Task<> Server::store_admission(ClusterId cluster_id) {
  ServerIdentity identity = identity_;
  identity.set_name(descriptor_.name());
  identity.set_address(descriptor_.address());
  identity.set_cluster_id(std::max(ClusterId(identity.cluster_id()), cluster_id));
  if (identity.SerializeAsString() == identity_.SerializeAsString()) {
    co_return;
  }
  if (const Result<> stored = co_await directory_.write_identity(identity); !stored) {
    log_warning("cannot update the identity file: error={}", stored.error().message);
    co_await sleep_for(kRetryInterval);
    co_return;
  }
  identity_ = std::move(identity);
}

// An operator deletes those files to end the controller's warning.
Task<> Server::list_lost_writes() {
  std::set<uint64_t> log_ids;
  for (size_t index = 0; index < shards_.size(); ++index) {
    // The report has the error of a shard whose directory cannot be read.
    if (auto listed = co_await list_logs_with_lost_writes(
            runtime_.get_file_system(), directory_.get_shard_path(ServerId(identity_.server_id()), index))) {
      log_ids.merge(*listed);
    }
  }
  lost_write_log_ids_ = std::move(log_ids);
}

// Also updates the lists of the next report, which must not wait for the device.
Task<Result<>> Server::delete_released_files(wire::StorageReportResponse response) {
  // A directory that cannot be deleted must not keep the others.
  Result<> result;
  for (const ServerId server_id : decode_ids<ServerId>(response.releasable_server_ids())) {
    if (std::ranges::count(retained_server_ids_, server_id) > 0) {
      if (Result<> deleted = co_await directory_.delete_retained_data(server_id); !deleted) {
        result = std::move(deleted);
        continue;
      }
      log_info("deleted quarantined data that no log needs: server_id={:016x}", server_id);
      std::erase(retained_server_ids_, server_id);
    }
  }
  for (const std::string& name : response.releasable_directories()) {
    if (std::ranges::count(damaged_directories_, name) > 0) {
      const std::string path =
          fmt::format("{}/{}", directory_.get_server_path(ServerId(identity_.server_id())), name);
      if (Result<> deleted = co_await directory_.delete_files(path); !deleted) {
        result = std::move(deleted);
        continue;
      }
      log_info("deleted quarantined data that no log needs: path={}", path);
    }
  }
  CO_ASSIGN_OR_RETURN(damaged_directories_,
                      co_await directory_.list_damaged_shards(ServerId(identity_.server_id())));
  co_return result;
}

}  // namespace handoff::storage
