#include "storage/server.h"

#include "common/log.h"
#include "io/combinators.h"
#include "protocol/limits.h"
#include "protocol/report_methods.h"

namespace handoff::storage {
namespace {

// How long a start waits for a list of unreachable controllers.
constexpr Duration kStartupReportTimeout = 1500ms;
constexpr Duration kWitnessRetryInterval = 100ms;
constexpr size_t kPeerCountPerReport = 4;
constexpr Duration kRetryInterval = 5s;
// Limits the number of IDs that a failing device consumes.
constexpr Duration kMinRejoinInterval = 10s;

// Calls `report` once per interval until it fails.
Task<> repeat_report(std::function<Task<Result<>>()> report, Future<Error> failure) {
  Result<> result;
  for (TimePoint next_time = get_time() + wire::kReportInterval; result; result = co_await report()) {
    co_await sleep_until(next_time);
    next_time = get_time() + wire::kReportInterval;
  }
  failure.set_value(result.error());
}

Task<Result<>> ignore_timeout(Task<Result<>> task, Duration timeout) {
  Result<> result = co_await run_with_timeout(std::move(task), timeout, "report");
  co_return !result && result.error().code == ErrorCode::kTimeout ? Result<>() : std::move(result);
}

}  // namespace

Server::Server(const std::vector<Runtime*>& runtimes, ServerOptions options)
    : runtimes_(runtimes),
      runtime_(*runtimes.front()),
      options_(std::move(options)),
      directory_(runtime_.get_file_system(), options_.data_directory),
      controller_(runtime_, options_.controller_addresses),
      throttle_(options_.device_limits),
      shards_(runtimes),
      bound_address_(options_.listen_address) {}

Task<Result<>> Server::start() {
  Result<> status = co_await open_data_directory();
  if (!status && status.error().code != ErrorCode::kCorruption) {
    co_return std::move(status);
  }
  scope_.spawn(supervise_shards(std::move(status)));
  co_return {};
}

Task<> Server::stop() {
  is_serving_ = false;
  scope_.cancel_all();
  deletion_scope_.cancel_all();
  co_await close_shards();
}

Task<wire::StorageStatus> Server::collect_status() {
  co_return build_status((co_await collect_reports()).value_or(std::vector<ShardReport>()));
}

Task<MetricsSnapshot> Server::collect_metrics() {
  const auto reports = (co_await collect_reports()).value_or(std::vector<ShardReport>());
  co_return build_metrics(build_status(reports), reports);
}

Task<Result<ServerIdentity>> Server::prepare_new_identity() {
  if (unformatted_server_id_ == 0) {
    unformatted_server_id_ = std::max<uint64_t>(runtime_.generate_random(), 1);
  } else {
    CO_RETURN_IF_ERROR(co_await directory_.delete_shard_files(unformatted_server_id_));
  }
  ServerIdentity identity;
  identity.set_format_version(kFormatVersion);
  identity.set_server_id(unformatted_server_id_);
  identity.set_shard_count(shards_.size());
  co_return std::move(identity);
}

Task<Result<>> Server::open_data_directory() {
  Result<ServerIdentity> stored = co_await directory_.read_identity();
  const bool is_new = !stored && stored.error().code == ErrorCode::kNotFound;
  if (is_new) {
    stored = co_await prepare_new_identity();
  }
  CO_ASSIGN_OR_RETURN(const ServerIdentity identity, std::move(stored));
  if (identity.shard_count() != shards_.size()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{} was formatted with --shards {}, not {}",
                         options_.data_directory, identity.shard_count(), shards_.size());
  }
  if (!is_new) {
    // A corrupt recovery quarantines this ID.
    identity_.set_server_id(identity.server_id());
  }
  CO_RETURN_IF_ERROR(co_await open_shards(identity, is_new));
  if (is_new) {
    unformatted_server_id_ = 0;
    CO_RETURN_IF_ERROR(co_await directory_.write_identity(identity));
  }
  CO_ASSIGN_OR_RETURN(retained_server_ids_, co_await directory_.list_quarantined_ids());
  std::erase(retained_server_ids_, identity.server_id());
  // All shards pass the same address, also if its port is 0.
  const auto listen = [address = bound_address_](Shard& shard) -> Task<Result<std::string>> {
    co_return shard.listen(address);
  };
  for (size_t index = 0; index < shards_.size(); ++index) {
    CO_ASSIGN_OR_RETURN(bound_address_, co_await shards_.call(runtime_, index, listen));
  }
  identity_.set_server_id(identity.server_id());
  identity_.set_name(options_.name);
  identity_.set_address(options_.advertise_address.empty() ? bound_address_ : options_.advertise_address);
  identity_.set_shard_count(identity.shard_count());
  is_quarantined_ = false;
  co_return {};
}

Task<Result<>> Server::open_shards(const ServerIdentity& identity, bool is_new) {
  return shards_.start([this, identity, is_new](size_t index) -> Task<Result<std::unique_ptr<Shard>>> {
    const ShardLocation location{identity, index, directory_.get_shard_path(identity.server_id(), index),
                                 is_new};
    CO_RETURN_IF_ERROR(
        co_await runtimes_[index]->get_file_system().wait_for_direct_io(location.directory + "/data"));
    co_return co_await Shard::open(*runtimes_[index], throttle_, device_activity_, options_, location);
  });
}

Task<> Server::close_shards() { std::ignore = co_await shards_.stop(); }

Task<Result<std::vector<ShardReport>>> Server::collect_reports() {
  const auto make_report = [](Shard& shard) -> Task<Result<ShardReport>> { co_return shard.make_report(); };
  std::vector<ShardReport> reports(shards_.size());
  for (size_t index = 0; index < shards_.size(); ++index) {
    CO_ASSIGN_OR_RETURN(reports[index], co_await shards_.call(runtime_, index, make_report));
  }
  co_return std::move(reports);
}

Task<> Server::supervise_shards(Result<> status) {
  TimePoint next_rejoin_time = get_time();
  while (true) {
    if (status) {
      status = co_await serve_until_failure();
    }
    co_await quarantine_identity(status.error());
    do {
      co_await sleep_until(next_rejoin_time);
      next_rejoin_time = get_time() + kMinRejoinInterval;
      if (status = co_await open_data_directory(); !status) {
        log_error("cannot rejoin: error={}", status.error().message);
        co_await close_shards();
      }
    } while (!status && status.error().code != ErrorCode::kCorruption);
  }
}

// A replica is part of a quorum only together with a peer, so this wait costs no availability unless the
// peers are partitioned from each other and from the controller.
Task<Result<>> Server::consult_witnesses(WitnessExchange& exchange) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    std::vector<Task<Result<>>> checks;
    checks.push_back(ignore_timeout(report_to_controller(exchange), kStartupReportTimeout));
    checks.push_back(report_to_peers(exchange, std::numeric_limits<size_t>::max()));
    CO_RETURN_IF_ERROR(co_await run_all(std::move(checks)));
    if (exchange.can_serve()) {
      co_return {};
    }
    if (is_first_attempt) {
      log_warning("not serving until a controller or a peer answers: name={}", options_.name);
    }
    co_await sleep_for(kWitnessRetryInterval);
  }
}

Task<Result<>> Server::serve_until_failure() {
  WitnessExchange exchange(runtime_, controller_);
  CO_RETURN_IF_ERROR(co_await consult_witnesses(exchange));
  is_serving_ = true;
  log_info("serving: name={} server_id={:016x} address={}", identity_.name(), identity_.server_id(),
           identity_.address());
  const Future<Error> failure;
  TaskScope scope;
  for (Task<Result<>>& call : shards_.call_all(runtime_, std::mem_fn(&Shard::serve_until_failure))) {
    scope.spawn([failure, owned_call = std::move(call)]() mutable -> Task<> {
      failure.set_value((co_await owned_call).error());
    });
  }
  scope.spawn(repeat_report([&] { return report_to_controller(exchange); }, failure));
  scope.spawn(repeat_report([&] { return report_to_peers(exchange, kPeerCountPerReport); }, failure));
  co_return Failure(co_await failure.wait());
}

Task<Result<>> Server::report_to_controller(WitnessExchange& exchange) {
  CO_ASSIGN_OR_RETURN(const auto reports, co_await collect_reports());
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await exchange.report_to_controller(build_status(reports), reports));
  const auto releasable = std::ranges::find_first_of(retained_server_ids_, response.releasable_server_ids());
  if (releasable != retained_server_ids_.end() && deletion_scope_.empty()) {
    deletion_scope_.spawn(delete_retained_data(*releasable));
  }
  co_return {};
}

Task<Result<>> Server::report_to_peers(WitnessExchange& exchange, size_t max_peer_count) {
  CO_ASSIGN_OR_RETURN(const auto reports, co_await collect_reports());
  co_return co_await exchange.report_to_peers(identity_, reports, max_peer_count);
}

Task<> Server::quarantine_identity(Error cause) {
  log_error("quarantined: name={} server_id={:016x} cause={}", options_.name, identity_.server_id(),
            cause.message);
  is_serving_ = false;
  is_quarantined_ = true;
  co_await close_shards();
  while (true) {
    const Result<> stored = co_await directory_.quarantine_identity(identity_.server_id());
    // If this report is skipped or lost, the controller learns the same from retained_server_ids.
    if (wire::validate_server(identity_)) {
      std::ignore =
          co_await controller_.call(wire::kReportStorage, build_status({}), WitnessExchange::kCallTimeout);
    }
    if (stored) {
      co_return;
    }
    log_error("cannot store the quarantine: error={}", stored.error().message);
    co_await sleep_for(kRetryInterval);
  }
}

Task<> Server::delete_retained_data(uint64_t server_id) {
  if (const Result<> result = co_await directory_.delete_quarantined_data(server_id); !result) {
    log_warning("cannot delete quarantined data: server_id={:016x} error={}", server_id,
                result.error().message);
    co_await sleep_for(kRetryInterval);
    co_return;
  }
  log_info("deleted quarantined data that no log needs: server_id={:016x}", server_id);
  std::erase(retained_server_ids_, server_id);
}

wire::StorageStatus Server::build_status(std::span<const ShardReport> reports) const {
  wire::StorageStatus status;
  *status.mutable_server() = identity_;
  status.set_failure_domain(options_.failure_domain.empty() ? options_.machine : options_.failure_domain);
  status.set_machine(options_.machine);
  status.set_is_quarantined(is_quarantined_);
  status.set_max_bytes_per_second(options_.device_limits.bytes_per_second);
  status.mutable_retained_server_ids()->Add(retained_server_ids_.begin(), retained_server_ids_.end());
  add_shard_totals(status, reports);
  return status;
}

}  // namespace handoff::storage
