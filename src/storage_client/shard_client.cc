#include "storage_client/shard_client.h"

#include <limits>

#include "base/common/log.h"
#include "base/io/backoff.h"
#include "protocol/limits.h"
#include "protocol/membership.h"

namespace handoff::storage_client {
namespace {

constexpr Duration kRecentReplyAge = 10ms;
constexpr Duration kResponsivenessTimeout = 20ms;
constexpr Duration kStallTimeout = 250ms;
constexpr Duration kMaxPathVerificationAge = 1s;

}  // namespace

ShardClient::ShardClient(ShardEnvironment& environment, wire::StorageServer server, uint64_t shard_index)
    : environment_(environment),
      server_(std::move(server)),
      shard_index_(shard_index),
      flow_control_(environment.load, server_.server_id() + shard_index, server_.shard_count()) {
  witness_.set_server_id(server_.server_id());
  create_clients();
}

void ShardClient::create_clients() {
  for (auto& client : clients_) {
    client.emplace(environment_.runtime, wire::get_log_endpoint(server_, LogId(shard_index_)));
  }
}

void ShardClient::update_address(const wire::StorageServer& server) {
  if (server.address_version() > server_.address_version()) {
    server_.set_address_version(server.address_version());
    server_.set_zone(server.zone());
    if (server.address() != server_.address()) {
      server_.set_address(server.address());
      has_opened_connections_ = false;
      create_clients();
    }
  }
  if (!is_reachable()) {
    start_health_check();
  }
}

void ShardClient::open_connections() {
  keeps_connections_ = true;
  if (std::exchange(has_opened_connections_, true)) {
    return;
  }
  start_health_check();
  connection_tasks_.cancel_all();
  for (const Channel channel : {kGuestChannel, kBulkChannel}) {
    connection_tasks_.spawn([this, channel]() -> Task<> { std::ignore = co_await send_ping(channel); });
  }
}

void ShardClient::close_connections_unused_since(TimePoint time) {
  if (last_reply_time_ > time) {
    return;
  }
  if (!has_replicas()) {
    has_opened_connections_ = false;
    keeps_connections_ = false;
    create_clients();
  } else if (!keeps_connections_) {
    for (auto& client : clients_) {
      client->disconnect_if_idle();
    }
  }
}

FlowControl::Transfer ShardClient::start_transfer(Flow flow, std::optional<flow::Window::Permit> permit) {
  if (transfer_monitor_.empty()) {
    transfer_monitor_.spawn(monitor_transfers());
  }
  return {flow_control_, flow, std::move(permit)};
}

Task<> ShardClient::monitor_transfers() {
  while (flow_control_.has_transfers()) {
    co_await sleep_for(kHealthCheckInterval);
    if (flow_control_.get_stall_duration(kForwardingFlow) >= kRecentReplyAge) {
      check_health();
    }
  }
}

Health ShardClient::get_health() const {
  if (!is_responsive()) {
    return ping_health_;
  }
  if (flow_control_.get_stall_duration() >= kStallTimeout) {
    return Health::kStalled;
  }
  const Duration max_latency = environment_.max_replica_wait + 2 * environment_.load.typical_latency;
  return flow_control_.get_bulk_latency() > max_latency ? Health::kSlow : Health::kHealthy;
}

void ShardClient::check_health() { ping_if_silent_since(get_time() - kRecentReplyAge); }

void ShardClient::ping_if_silent_since(TimePoint time) {
  if (last_reply_time_ <= time) {
    start_health_check();
  }
}

Task<> ShardClient::wait_for_health_check() {
  check_health();
  if (is_responsive() && !health_check_.empty()) {
    co_await health_updated_.wait();
  }
}

Task<> ShardClient::wait_until_reachable() {
  while (!is_reachable()) {
    co_await health_updated_.wait();
  }
}

Task<Result<>> ShardClient::verify_path() {
  if (path_verification_time_ + kMaxPathVerificationAge <= get_time() && path_check_.empty()) {
    path_result_ = {};
    path_check_.spawn([this]() -> Task<> {
      const TimePoint send_time = get_time();
      // The guest connection may have seconds of reads queued, and a lost packet must not block the urgent
      // one.
      const Result<> result = co_await send_ping(kBulkChannel, kAppendTimeout, wire::kPathCheckSize);
      path_verification_time_ = result ? send_time : TimePoint::min();
      path_result_.set_value(result);
    });
  }
  return path_result_.wait();
}

void ShardClient::raise_witness(uint64_t durable_counter, StartId start_id) {
  if (durable_counter >= witness_.durable_counter()) {
    witness_.set_durable_counter(durable_counter);
    witness_.set_start_id(start_id);
  }
}

void ShardClient::record_reply(const wire::ServerStamp& stamp) {
  raise_witness(stamp.durable_counter(), StartId(stamp.start_id()));
  is_full_ = stamp.is_full();
  refused_log_ids_.assign(stamp.refused_log_ids().begin(), stamp.refused_log_ids().end());
  bulk_record_size_ = stamp.bulk_record_size();
  last_reply_time_ = get_time();
  if (!is_reachable()) {
    log_info("storage shard is reachable: server={} shard_index={}", server_.name(), shard_index_);
  }
  set_health(Health::kHealthy);
}

void ShardClient::record_failure() {
  ++environment_.counters.failed_request_count;
  has_opened_connections_ = false;
  start_health_check();
}

void ShardClient::set_health(Health health) {
  ping_health_ = health;
  health_updated_.notify_all();
}

void ShardClient::start_health_check() {
  if (health_check_.empty()) {
    health_check_.spawn(ping_until_reachable());
  }
}

// A probe of a log that does not exist is answered without waiting for the device.
Task<Result<>> ShardClient::send_ping(Channel channel, Duration timeout, size_t padding_size) {
  wire::ProbeRequest request;
  request.set_log_id(align_down(std::numeric_limits<int64_t>::max(), server_.shard_count()) + shard_index_);
  request.mutable_padding()->resize(padding_size);
  CO_RETURN_IF_ERROR(co_await call(wire::kProbe, std::move(request), channel, timeout));
  co_return {};
}

Task<> ShardClient::ping_until_reachable() {
  Backoff backoff(5ms, 40ms);
  do {
    const Result<> status = co_await measure_round_trip();
    if (status) {
      co_return;
    }
    if (is_reachable()) {
      log_warning("storage shard is unreachable: server={} shard_index={} cause={}", server_.name(),
                  shard_index_, status.error().message);
    }
    set_health(Health::kUnreachable);
    co_await backoff.wait_for_retry();
  } while (has_replicas());
}

Task<Result<>> ShardClient::measure_round_trip() {
  TaskScope timeout_detection;
  timeout_detection.spawn(detect_ping_timeout());
  const TimePoint send_time = get_time();
  CO_RETURN_IF_ERROR(co_await send_ping(kUrgentChannel));
  flow_control_.record_round_trip(get_time() - send_time);
  // The growth is limited, so that the reply that ends a freeze does not delay the detection of the next.
  round_trip_time_ = std::min<Duration>(get_time() - send_time, round_trip_time_ + 3ms);
  co_return {};
}

Task<> ShardClient::detect_ping_timeout() {
  while (is_responsive()) {
    const TimePoint start_time = get_time();
    co_await sleep_for(kResponsivenessTimeout + 2 * round_trip_time_);
    if (last_reply_time_ <= start_time) {
      set_health(Health::kUnresponsive);
    }
  }
}

}  // namespace handoff::storage_client
