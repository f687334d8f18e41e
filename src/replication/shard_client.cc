#include "replication/shard_client.h"

#include <limits>

#include "common/log.h"
#include "io/backoff.h"
#include "protocol/limits.h"
#include "protocol/membership.h"

namespace handoff::replication {
namespace {

constexpr Duration kRecentReplyAge = 10ms;
constexpr Duration kSilenceTimeout = 20ms;
constexpr Duration kAppendStallTimeout = 250ms;
constexpr Duration kConnectionPingInterval = 2s;
constexpr Duration kMaxPathVerificationAge = 1s;

}  // namespace

Channel get_channel(wire::TrafficClass traffic_class) {
  switch (traffic_class) {
    case wire::TRAFFIC_CLASS_SWITCHOVER:
      return kUrgentChannel;
    case wire::TRAFFIC_CLASS_GUEST:
      return kGuestChannel;
    default:
      return kBulkChannel;
  }
}

ShardClient::ShardClient(Runtime& runtime, PoolCounters& counters, wire::StorageServer server,
                         uint64_t shard_index)
    : runtime_(runtime), counters_(counters), server_(std::move(server)), shard_index_(shard_index) {
  witness_.set_server_id(server_.server_id());
  create_clients();
}

void ShardClient::create_clients() {
  for (auto& client : clients_) {
    client.emplace(runtime_, wire::get_log_endpoint(server_, shard_index_));
  }
}

void ShardClient::update_address(const wire::StorageServer& server) {
  if (server.address_version() > server_.address_version()) {
    server_.set_address_version(server.address_version());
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
  if (!has_replicas() && last_reply_time_ <= time) {
    has_opened_connections_ = false;
    create_clients();
  }
}

bool ShardClient::are_appends_stalled() const {
  return append_wait_start_time_ <= get_time() - kAppendStallTimeout;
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

Task<> ShardClient::monitor_connection(Channel channel) {
  while (true) {
    co_await sleep_for(kConnectionPingInterval);
    std::ignore = co_await send_ping(channel, kAppendTimeout);
  }
}

void ShardClient::raise_witness(uint64_t durable_counter, uint64_t start_id) {
  if (durable_counter >= witness_.durable_counter()) {
    witness_.set_durable_counter(durable_counter);
    witness_.set_start_id(start_id);
  }
}

void ShardClient::record_reply(const wire::ServerStamp& stamp) {
  raise_witness(stamp.durable_counter(), stamp.start_id());
  is_full_ = stamp.is_full();
  bulk_record_size_ = stamp.bulk_record_size();
  last_reply_time_ = get_time();
  if (!is_reachable()) {
    log_info("storage shard is reachable: server={} shard_index={}", server_.name(), shard_index_);
  }
  set_health(Health::kResponsive);
}

void ShardClient::record_failure() {
  ++counters_.failed_request_count;
  has_opened_connections_ = false;
  start_health_check();
}

void ShardClient::set_health(Health health) {
  health_ = health;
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
  Backoff backoff(5ms, 250ms);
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
  TaskScope silence_detection;
  silence_detection.spawn(detect_silence());
  const TimePoint send_time = get_time();
  CO_RETURN_IF_ERROR(co_await send_ping(kUrgentChannel));
  // The growth is limited, so that the reply that ends a freeze does not delay the detection of the next.
  round_trip_time_ = std::min<Duration>(get_time() - send_time, round_trip_time_ + 3ms);
  co_return {};
}

Task<> ShardClient::detect_silence() {
  while (is_responsive()) {
    const TimePoint start_time = get_time();
    co_await sleep_for(kSilenceTimeout + 2 * round_trip_time_);
    if (last_reply_time_ <= start_time) {
      set_health(Health::kSilent);
    }
  }
}

}  // namespace handoff::replication
