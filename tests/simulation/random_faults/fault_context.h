#pragma once

#include "tests/simulation/random_faults/fault_exposure.h"

namespace handoff::sim {

struct Damage {
  wire::StorageServer server;
  // The fault has ended, and the controller sees all of its effects. Otherwise only a wipe repairs it.
  bool is_visible = false;
  // A second daemon runs under the server's name. It may have received the replicas, which its end then
  // loses.
  bool has_second_daemon = false;
  // Corrupt sectors of a running server leave the replicas their votes.
  bool affects_whole_replicas = true;
  // It then justifies no `storage recover`.
  bool is_repaired = false;
};

struct EtcdBackup {
  MemoryMetadataStore::Backup records;
  Duration time{};
};

// What the faults of one run share.
struct FaultContext {
  template <typename Range>
  auto& select_element(Range& range) {
    return *std::next(std::begin(range), random.generate_below(std::size(range)));
  }
  Node& select_node(const std::vector<Node*>& nodes) { return *select_element(nodes); }
  Node& select_host() {
    return preferred_host != nullptr && random.generate_bool(0.5) ? *preferred_host
                                                                  : select_node(fleet.get_host_nodes());
  }
  Node& select_node(Role role);
  Node& get_node(const Damage& damage) {
    return fleet.storage.get_node(fleet.storage.get_server_index(damage.server));
  }
  VmOracle& select_vm();
  // From a fraction of a round trip to beyond the lease and the timeouts of a handoff.
  Duration generate_fault_duration() {
    static constexpr Duration kLimits[] = {1ms, 20ms, 400ms, 400ms, 4s, 4s, 10s};
    return random.generate_duration(random.generate_bool(0.02) ? 40s : select_element(kLimits));
  }
  EtcdBackup create_backup() const {
    return {fleet.controllers.get_store().create_backup(), random.get_elapsed_time()};
  }
  // Logs the start and the end of a fault, and waits for a random duration in between.
  Task<> hold_fault(std::string description);
  // Holds a fault that has ended the node's process, and restarts that unless another fault has done so.
  Task<> restart_later(Node& node, std::string_view cause);

  Fleet& fleet;
  Scheduler& random = fleet.simulation.get_scheduler();
  Topology& topology = fleet.simulation.get_topology();
  FaultExposure exposure{fleet};
  // The host whose handoff step triggered the latest fault.
  Node* preferred_host = nullptr;
  // The promises cover the loss of one server's data, so no other is damaged until this has been repaired.
  std::deque<Damage> damages;
  Semaphore damage_mutex{1};
  // By VM name: the commands that may start it.
  std::map<std::string, CommandCounts> start_counts;
  // The disks that a DiskOperator has begun to replace by clones.
  std::set<std::string> deleted_disk_names;
  // From the start of the run on.
  std::vector<EtcdBackup> backups{create_backup()};
  // The time of the latest replacement of etcd, if its backup was so recent that no node may know a later
  // position.
  std::optional<Duration> unwitnessed_restore_time;
};

struct FaultKind {
  std::string_view name;
  // Starts the fault, and returns when it has ended.
  Task<> (*inject)(FaultContext& context);
  // If no fault of a run has this, a second boot of a VM is a violation. Otherwise FaultExposure decides.
  bool may_restart_vms = false;
  // No other fault may overlap it.
  bool is_exclusive = false;
  // See FleetConfig::has_launchers.
  bool needs_launchers = false;
};

// Adds a damage of the only server whose data may be damaged now.
Task<Damage*> add_damage(FaultContext& context);

std::vector<FaultKind> list_process_faults();
std::vector<FaultKind> list_control_plane_faults();
std::vector<FaultKind> list_network_faults();
std::vector<FaultKind> list_disk_faults();
std::vector<FaultKind> list_identity_faults();
std::vector<FaultKind> list_operator_actions();

}  // namespace handoff::sim
