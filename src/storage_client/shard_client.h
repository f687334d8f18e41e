#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/common/identifiers.h"
#include "base/io/sync.h"
#include "base/rpc/client.h"
#include "protocol/methods/storage_methods.h"
#include "storage_client/flow_control.h"
#include "storage_client/pool_counters.h"

namespace handoff::storage_client {

// For requests without bulk data.
inline constexpr Duration kControlTimeout = 1s;
// For an append, and for a ping that may queue behind appends.
inline constexpr Duration kAppendTimeout = 4s;

// How often a shard that owes a reply is pinged, and its health is read.
inline constexpr Duration kHealthCheckInterval = 12ms;

// In ascending severity.
enum class Health : uint8_t {
  kHealthy,
  // It answers, but its appends take longer than ShardEnvironment allows. Writeback does not wait for it.
  kSlow,
  // It answers, but has accepted none of the pending appends for 250 ms. Commits must do without it.
  kStalled,
  // It has not answered a ping for about 20 ms.
  kUnresponsive,
  // From a failed ping until the next reply.
  kUnreachable,
};

// What the shard clients of one pool share.
struct ShardEnvironment {
  Runtime& runtime;
  // A shard is slow while its bulk latency exceeds twice the pool's typical latency by this much.
  const Duration max_replica_wait;
  PoolCounters counters{};
  PoolLoad load{};
};

// The connections to one shard of one storage server, its witness, its health and its flow control.
class ShardClient : public std::enable_shared_from_this<ShardClient> {
 public:
  // Server ID and shard index.
  using Key = std::pair<ServerId, uint64_t>;

  ShardClient(ShardEnvironment& environment, wire::StorageServer server, uint64_t shard_index);

  // rpc::Client::call with the witness. A failure starts a health check.
  template <typename Request, typename Response>
  Task<Result<rpc::Reply<Response>>> call(const rpc::Method<Request, Response>& method, Request request,
                                          Channel channel = kUrgentChannel,
                                          Duration timeout = kControlTimeout, BufferList payload = {}) {
    *request.mutable_witness() = witness_;
    ++environment_.counters.request_count;
    auto reply = co_await clients_[channel]->call(method, std::move(request), timeout, std::move(payload));
    if (reply) {
      record_reply(reply->message.stamp());
    } else {
      record_failure();
    }
    co_return std::move(reply);
  }

  const wire::ServerWitness& get_witness() const { return witness_; }
  void set_witness(const wire::ServerWitness& witness) { witness_ = witness; }
  // Keeps the witness with the higher counter.
  void raise_witness(uint64_t durable_counter, StartId start_id);
  Key get_key() const { return {ServerId(server_.server_id()), shard_index_}; }
  const wire::StorageServer& get_server() const { return server_; }
  // Adopts the address and the zone of `server` if its version is higher.
  void update_address(const wire::StorageServer& server);
  // Connects every channel in the background.
  void open_connections();
  // Has no effect if the shard has replied after `time`, or since open_connections while a replica uses it.
  void close_connections_unused_since(TimePoint time);

  FlowControl& get_flow_control() { return flow_control_; }
  // The shard's health is checked while it has transfers.
  FlowControl::Transfer start_transfer(Flow flow, std::optional<flow::Window::Permit> permit);

  Health get_health() const;
  bool is_responsive() const { return ping_health_ < Health::kUnresponsive; }
  bool is_reachable() const { return ping_health_ < Health::kUnreachable; }
  // Pings the shard unless it has just replied. One that does not reply is unresponsive about 20 ms later.
  void check_health();
  // Pings the shard unless it has replied after `time`.
  void ping_if_silent_since(TimePoint time);
  // Returns once the shard has replied to the health check or is unresponsive.
  Task<> wait_for_health_check();
  Task<> wait_until_reachable();
  // Succeeds if a request and a reply of full-size packets have just been exchanged. Callers share exchanges.
  Task<Result<>> verify_path();
  // All three as of the last reply.
  bool is_full() const { return is_full_; }
  // Whether the shard is full, or refuses the log for its growth.
  bool refuses_data(LogId log_id) const {
    return is_full_ || std::ranges::count(refused_log_ids_, log_id) > 0;
  }
  uint64_t get_bulk_record_size() const { return bulk_record_size_; }
  Duration get_round_trip_time() const { return round_trip_time_; }
  // Whether payloads may be forwarded by or to this shard.
  bool is_forwarding_allowed() const { return get_time() >= forwarding_resume_time_; }
  void suspend_forwarding() { forwarding_resume_time_ = get_time() + kForwardingSuspension; }

 private:
  static constexpr Duration kForwardingSuspension = 5s;

  // The pool holds one reference, and each replica on this shard another.
  bool has_replicas() const { return weak_from_this().use_count() > 1; }
  void create_clients();
  void record_reply(const wire::ServerStamp& stamp);
  void record_failure();
  void set_health(Health health);
  void start_health_check();
  Task<Result<>> send_ping(Channel channel, Duration timeout = kControlTimeout, size_t padding_size = 0);
  Task<> ping_until_reachable();
  Task<Result<>> measure_round_trip();
  Task<> detect_ping_timeout();
  Task<> monitor_transfers();

  ShardEnvironment& environment_;
  wire::StorageServer server_;
  uint64_t shard_index_;
  wire::ServerWitness witness_;
  std::array<std::optional<rpc::Client>, kChannelCount> clients_;
  bool has_opened_connections_ = false;
  bool keeps_connections_ = false;
  bool is_full_ = false;
  std::vector<uint64_t> refused_log_ids_;
  uint64_t bulk_record_size_ = 0;
  // Never kSlow or kStalled, which get_health derives from flow_control_.
  Health ping_health_ = Health::kHealthy;
  FlowControl flow_control_;
  TimePoint last_reply_time_ = TimePoint::min();
  TimePoint forwarding_resume_time_ = TimePoint::min();
  Duration round_trip_time_ = 0s;
  // The start of the last successful exchange of verify_path, and the result of the latest one.
  TimePoint path_verification_time_ = TimePoint::min();
  Future<Result<>> path_result_;
  Condition health_updated_;
  TaskScope connection_tasks_;
  TaskScope health_check_;
  TaskScope path_check_;
  TaskScope transfer_monitor_;
};

}  // namespace handoff::storage_client
