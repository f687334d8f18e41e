#pragma once

#include "io/sharded.h"
#include "storage/data_directory.h"
#include "storage/shard.h"
#include "storage/witness_exchange.h"

namespace handoff::storage {

// A storage server with one shard for each runtime. All methods must be called on the first runtime.
// If its server_id is quarantined, it rejoins under a new one with empty state.
class Server {
 public:
  Server(const std::vector<Runtime*>& runtimes, ServerOptions options);

  // Recovers or formats the data directory and listens. It serves once a witness has answered.
  Task<Result<>> start();
  // Must complete before destruction, even after a failed start, unless all runtimes share one thread.
  Task<> stop();

  bool is_serving() const { return is_serving_; }
  const wire::StorageServer& get_identity() const { return identity_; }
  Task<wire::StorageStatus> collect_status();
  Task<MetricsSnapshot> collect_metrics();

 private:
  Task<Result<ServerIdentity>> prepare_new_identity();
  Task<Result<>> open_data_directory();
  Task<Result<>> open_shards(const ServerIdentity& identity, bool is_new);
  Task<> close_shards();
  // Fails while the shards are closed.
  Task<Result<std::vector<ShardReport>>> collect_reports();
  // Alternates between serving and rejoining. It starts with a quarantine if `status` is an error.
  Task<> supervise_shards(Result<> status);
  Task<Result<>> consult_witnesses(WitnessExchange& exchange);
  // Returns only an error: the cause of a quarantine.
  Task<Result<>> serve_until_failure();
  Task<Result<>> report_to_controller(WitnessExchange& exchange);
  Task<Result<>> report_to_peers(WitnessExchange& exchange, size_t max_peer_count);
  Task<> quarantine_identity(Error cause);
  Task<> delete_retained_data(uint64_t server_id);
  wire::StorageStatus build_status(std::span<const ShardReport> reports) const;

  std::vector<Runtime*> runtimes_;
  Runtime& runtime_;
  ServerOptions options_;
  DataDirectory directory_;
  wire::ControllerClient controller_;
  engine::DeviceThrottle throttle_;
  const std::shared_ptr<engine::DeviceActivity> device_activity_ = std::make_shared<engine::DeviceActivity>();
  Sharded<Shard> shards_;
  std::string bound_address_;
  wire::StorageServer identity_;
  // The ID of a failed attempt to format the shards, which the next attempt reuses; otherwise 0.
  uint64_t unformatted_server_id_ = 0;
  std::vector<uint64_t> retained_server_ids_;
  bool is_serving_ = false;
  bool is_quarantined_ = false;
  TaskScope deletion_scope_;
  TaskScope scope_;
};

}  // namespace handoff::storage
