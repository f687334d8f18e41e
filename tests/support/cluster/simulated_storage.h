#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/metrics/metrics.h"
#include "base/rpc/client_pool.h"
#include "protocol/report.pb.h"
#include "protocol/storage.pb.h"
#include "storage/server_options.h"
#include "tests/support/index/simulated_store.h"
#include "tests/support/simulator/simulation.h"

namespace handoff::sim {

struct SimulatedStorageOptions {
  size_t server_count = 3;
  size_t shard_count = 2;
  wire::Platform platform = wire::PLATFORM_PHYSICAL;
  // Per server. A rate of 0 is unlimited.
  uint64_t capacity_bytes = 64 * kGiB;
  // With the product's default, a single writer would be refused before its servers are full.
  bool limits_growth = false;
  uint64_t device_bytes_per_second = 0;
  uint64_t device_operations_per_second = 0;
  Duration added_sync_latency{};
  uint64_t network_bytes_per_second = 0;
  RuntimeDecorator decorate_runtimes{};
  uint64_t scrub_bytes_per_second = 8 * kMiB;
  Duration scrub_period = 7 * 24h;
  DiskOptions disk{};
  engine::KeyValueStoreOpener open_index = engine::open_simulated_store;
  // Gives the nodes identities, as TLS does. Clients then need identities too.
  bool has_identities = false;
  // The servers report to these controllers, if there are any.
  std::vector<std::string> controller_addresses{};
  // Unless it is 0, server i is in "zone-<i % zone_count>".
  size_t zone_count = 0;
};

inline std::string get_zone_name(size_t node_index, size_t zone_count) {
  return zone_count == 0 ? "" : "zone-" + std::to_string(node_index % zone_count);
}

struct SimulatedVolumeOptions {
  uint64_t size = kGiB;
  size_t log_count = 1;
  uint64_t segment_size = 4 * kMiB;
};

// Production storage servers on the nodes "storage-0", "storage-1", ..., listening on port 7000.
// Inject faults through get_node(index): kill, cut_power, restart, get_disk().wipe() and so on.
//
// Methods marked "Runs" advance the simulation, so a coroutine must not call them. They abort on failure.
class SimulatedStorage {
 public:
  // Runs until every server is serving.
  explicit SimulatedStorage(Simulation& simulation, SimulatedStorageOptions options = {});
  // Kills the servers.
  ~SimulatedStorage();

  size_t get_server_count() const { return servers_.size(); }
  Node& get_node(size_t server_index);
  std::vector<Node*> get_nodes();
  const storage::ServerOptions& get_options(size_t server_index) const;
  // The identity under which the server last served. A wipe changes its server_id.
  wire::StorageServer get_server(size_t server_index) const;
  // Precondition: `server` came from this object.
  size_t get_server_index(const wire::StorageServer& server) const;
  bool is_serving(size_t server_index) const;
  // Why the process last exited by itself.
  std::optional<Error> get_start_error(size_t server_index) const;
  // A change takes effect at the server's next start.
  storage::ServerOptions& get_options(size_t server_index);

  // Both run until the server is serving.
  void wait_until_serving(size_t server_index);
  void restart_server(size_t server_index);
  // Run. Precondition: the server is serving.
  wire::StorageStatus get_status(size_t server_index);
  MetricsSnapshot collect_metrics(size_t server_index);

  // Run. IDs are unique. Without server_indexes, successive logs rotate over the servers, 3 for each.
  wire::LogLayout create_log(std::vector<size_t> server_indexes = {});
  wire::VolumeLayout create_volume(SimulatedVolumeOptions options = {});
  // The disks are named "disk-0", "disk-1", ... and have no base image.
  wire::GroupLayout create_group(size_t disk_count = 1, SimulatedVolumeOptions options = {});

  // Runs a Probe request.
  Result<wire::LogResponse> probe_replica(size_t server_index, LogId log_id);

  // A node with the controller's role, and its clients, for the procedures of replication/repair/repair.h:
  //   storage.get_admin_node().run(repair::synchronize_log(storage.get_admin_pool(), log));
  Node& get_admin_node() { return admin_node_; }
  rpc::ClientPool& get_admin_pool() { return admin_pool_; }

 private:
  struct Server;

  Simulation& simulation_;
  Node& admin_node_;
  rpc::ClientPool admin_pool_;
  std::vector<std::unique_ptr<Server>> servers_;
  uint64_t next_id_ = 1;
  size_t next_server_index_ = 0;
};

}  // namespace handoff::sim
