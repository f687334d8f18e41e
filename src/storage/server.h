#pragma once

#include "base/io/sharded.h"
#include "protocol/catalog_witness.h"
#include "protocol/methods/controller_client.h"
#include "storage/identity/data_directory.h"
#include "storage/shard_supervisor.h"
#include "storage/witness_exchange.h"

namespace handoff::storage {

// A storage server with one shard for each runtime. All methods must be called on the first runtime.
class Server {
 public:
  Server(const std::vector<Runtime*>& runtimes, ServerOptions options);

  // Recovers or formats the data directory and listens. It serves once a witness has answered.
  Task<Result<>> start();
  // Returns only an error: the reason why this process must not be part of the cluster. It must then stop.
  Task<Result<>> wait_for_refusal() const { co_return Failure(co_await refusal_.wait()); }
  // Must complete before destruction, even after a failed start, unless all runtimes share one thread.
  Task<> stop();

  bool is_serving() const { return is_serving_; }
  const wire::StorageServer& get_identity() const { return descriptor_; }
  Task<wire::StorageStatus> collect_status();
  Task<MetricsSnapshot> collect_metrics();

 private:
  Task<Result<>> check_data_directory();
  Task<Result<>> load_identity();
  Task<Result<>> open_shards();
  // Empty while the server starts or stops.
  Task<std::vector<ShardReport>> collect_reports();
  Task<> call_shards(std::function<void(ShardSupervisor&)> function);
  wire::StorageStatus build_status(std::span<const ShardReport> reports) const;

  // Both return only an error: a refusal.
  Task<Result<>> run_until_refused();
  Task<Result<>> repeat_controller_report();
  Task<> repeat_peer_report();
  Task<Result<>> consult_witnesses();
  // Sets is_admitted_ if the controller accepts the report. Fails after a permanent rejection.
  Task<Result<>> report_to_controller();
  Task<> apply_response(wire::StorageReportResponse response);
  // Returns whether a peer has answered, or there is none.
  Task<bool> report_to_peers(size_t max_peer_count);
  Task<> check_witnesses(wire::Witnesses witnesses);
  // Records the name, address and cluster under which the directory is in use.
  Task<> store_admission(ClusterId cluster_id);
  Task<Result<>> delete_released_files(wire::StorageReportResponse response);
  Task<> list_lost_writes();

  std::vector<Runtime*> runtimes_;
  Runtime& runtime_;
  ServerOptions options_;
  DataDirectory directory_;
  wire::CatalogWitnessFile catalog_witness_{runtime_.get_file_system(), options_.data_directory, 0s,
                                            [this] { return check_data_directory(); }};
  wire::ControllerClient controller_;
  WitnessExchange peers_{runtime_};
  engine::DeviceThrottle throttle_;
  const std::shared_ptr<engine::DeviceActivity> device_activity_ = std::make_shared<engine::DeviceActivity>();
  Sharded<ShardSupervisor> shards_;
  const Incarnation incarnation_{runtime_.generate_random() | 1};
  // As in the identity file.
  ServerIdentity identity_;
  wire::StorageServer descriptor_;
  std::vector<ServerId> retained_server_ids_;
  std::vector<std::string> damaged_directories_;
  std::set<uint64_t> lost_write_log_ids_;
  bool is_admitted_ = false;
  bool is_serving_ = false;
  bool has_foreign_controller_ = false;
  // StorageStatus.max_run_lease_ns, and when a controller last named it.
  uint64_t max_run_lease_ns_ = 0;
  TimePoint max_run_lease_time_;
  Future<Error> refusal_;
  TaskScope identity_scope_;
  TaskScope deletion_scope_;
  TaskScope scope_;
};

}  // namespace handoff::storage
