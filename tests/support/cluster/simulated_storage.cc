#include "tests/support/cluster/simulated_storage.h"

#include "base/common/log.h"
#include "protocol/limits.h"
#include "replication/repair/repair.h"
#include "replication/repair/replica_calls.h"
#include "storage/server.h"

namespace handoff::sim {
namespace {

constexpr Duration kStartTimeout = 5min;

std::optional<PeerIdentity> make_identity(const SimulatedStorageOptions& options, Role role,
                                          std::string name) {
  return options.has_identities ? std::optional(PeerIdentity{role, std::move(name)}) : std::nullopt;
}

}  // namespace

struct SimulatedStorage::Server {
  // Like a service manager, it starts the server again after a failed start.
  Task<> run_process() {
    options.open_boot_record = [this](ServerId server_id, size_t shard_index) {
      auto& record = boot_records[{node.get_boot_index(), server_id, shard_index}];
      return record = record ? record : std::make_shared<storage::BootRecord>();
    };
    while (true) {
      storage::Server server(node.get_runtimes(), options);
      instance = &server;
      const ScopeExit forget_instance([this] {
        last_identity = get_identity();
        instance = nullptr;
      });
      Result<> result = co_await server.start();
      if (result) {
        result = co_await server.wait_for_refusal();
      }
      start_error = result.error();
      log_warning("storage server did not start: name={} error={}", options.name, result.error().message);
      co_await server.stop();
      co_await sleep_for(1s);
    }
  }

  wire::StorageServer get_identity() const {
    return instance != nullptr && wire::validate_server(instance->get_identity()) ? instance->get_identity()
                                                                                  : last_identity;
  }

  Node& node;
  storage::ServerOptions options;
  storage::Server* instance = nullptr;
  wire::StorageServer last_identity{};
  std::optional<Error> start_error{};
  // By boot index, server ID and shard index.
  std::map<std::tuple<uint64_t, uint64_t, size_t>, std::shared_ptr<storage::BootRecord>> boot_records{};
};

SimulatedStorage::SimulatedStorage(Simulation& simulation, SimulatedStorageOptions options)
    : simulation_(simulation),
      admin_node_(simulation.add_node(
          "storage-admin", {.identity = make_identity(options, Role::kController, "storage-admin")})),
      admin_pool_(admin_node_.get_runtime()) {
  for (size_t index = 0; index < options.server_count; ++index) {
    const std::string name = fmt::format("storage-{}", index);
    Node& node = simulation.add_node(name, {.shard_count = options.shard_count,
                                            .identity = make_identity(options, Role::kStorage, name),
                                            .disk = options.disk,
                                            .network_bytes_per_second = options.network_bytes_per_second,
                                            .decorate_runtimes = options.decorate_runtimes});
    servers_.push_back(std::make_unique<Server>(
        Server{node,
               {.name = name,
                .data_directory = "/storage",
                .listen_address = name + ":7000",
                .zone = get_zone_name(index, options.zone_count),
                .platform = options.platform,
                .controller_addresses = options.controller_addresses,
                .capacity_bytes = options.capacity_bytes,
                .limits_growth = options.limits_growth,
                .scrub_bytes_per_second = options.scrub_bytes_per_second,
                .scrub_period = options.scrub_period,
                .device_limits = {.bytes_per_second = options.device_bytes_per_second,
                                  .operations_per_second = options.device_operations_per_second,
                                  .added_sync_latency = options.added_sync_latency},
                .open_index = options.open_index}}));
    node.start_process([server = servers_.back().get()](Runtime&) { return server->run_process(); });
  }
  for (size_t index = 0; index < servers_.size(); ++index) {
    wait_until_serving(index);
  }
}

SimulatedStorage::~SimulatedStorage() {
  admin_node_.kill();
  for (Node* node : get_nodes()) {
    node->kill();
  }
}

Node& SimulatedStorage::get_node(size_t server_index) { return servers_.at(server_index)->node; }

storage::ServerOptions& SimulatedStorage::get_options(size_t server_index) {
  return servers_.at(server_index)->options;
}

std::vector<Node*> SimulatedStorage::get_nodes() {
  std::vector<Node*> nodes;
  nodes.reserve(servers_.size());
  for (const auto& server : servers_) {
    nodes.push_back(&server->node);
  }
  return nodes;
}

const storage::ServerOptions& SimulatedStorage::get_options(size_t server_index) const {
  return servers_.at(server_index)->options;
}

wire::StorageServer SimulatedStorage::get_server(size_t server_index) const {
  return servers_.at(server_index)->get_identity();
}

size_t SimulatedStorage::get_server_index(const wire::StorageServer& server) const {
  return std::ranges::find(servers_, server.name(), [](const auto& entry) { return entry->options.name; }) -
         servers_.begin();
}

bool SimulatedStorage::is_serving(size_t server_index) const {
  const storage::Server* instance = servers_.at(server_index)->instance;
  return instance != nullptr && instance->is_serving();
}

std::optional<Error> SimulatedStorage::get_start_error(size_t server_index) const {
  return servers_.at(server_index)->start_error;
}

void SimulatedStorage::wait_until_serving(size_t server_index) {
  HANDOFF_CHECK(simulation_.run_until([&] { return is_serving(server_index); }, kStartTimeout),
                "storage server is not serving: server_index={}", server_index);
}

void SimulatedStorage::restart_server(size_t server_index) {
  get_node(server_index).restart();
  wait_until_serving(server_index);
}

wire::StorageStatus SimulatedStorage::get_status(size_t server_index) {
  HANDOFF_CHECK(is_serving(server_index), "server_index={}", server_index);
  return get_node(server_index).run(servers_[server_index]->instance->collect_status());
}

MetricsSnapshot SimulatedStorage::collect_metrics(size_t server_index) {
  HANDOFF_CHECK(is_serving(server_index), "server_index={}", server_index);
  return get_node(server_index).run(servers_[server_index]->instance->collect_metrics());
}

wire::LogLayout SimulatedStorage::create_log(std::vector<size_t> server_indexes) {
  if (server_indexes.empty()) {
    for (size_t offset = 0; offset < std::min(wire::kReplicaCount, servers_.size()); ++offset) {
      server_indexes.push_back((next_server_index_ + offset) % servers_.size());
    }
    ++next_server_index_;
  }
  wire::LogLayout log;
  log.set_log_id(next_id_++);
  log.mutable_membership()->set_number(1);
  for (const size_t index : server_indexes) {
    *log.mutable_membership()->add_members() = get_server(index);
  }
  const Result<> result = admin_node_.run(repair::create_log(admin_pool_, log));
  HANDOFF_CHECK(result, "log_id={}: {}", log.log_id(), result.error().message);
  return log;
}

wire::VolumeLayout SimulatedStorage::create_volume(SimulatedVolumeOptions options) {
  wire::VolumeLayout volume;
  volume.set_volume_id(next_id_++);
  volume.set_size(options.size);
  volume.set_segment_size(options.segment_size);
  for (size_t index = 0; index < options.log_count; ++index) {
    *volume.add_logs() = create_log();
  }
  return volume;
}

wire::GroupLayout SimulatedStorage::create_group(size_t disk_count, SimulatedVolumeOptions options) {
  wire::GroupLayout group;
  group.set_group_id(next_id_++);
  *group.mutable_ownership_log() = create_log();
  for (size_t index = 0; index < disk_count; ++index) {
    wire::DiskLayout& disk = *group.add_disks();
    disk.set_name(fmt::format("disk-{}", index));
    *disk.mutable_overlay() = create_volume(options);
  }
  return group;
}

Result<wire::LogResponse> SimulatedStorage::probe_replica(size_t server_index, LogId log_id) {
  const repair::ReplicaCaller caller(admin_pool_, log_id);
  return admin_node_.run(caller.call(get_server(server_index), wire::kProbe));
}

}  // namespace handoff::sim
