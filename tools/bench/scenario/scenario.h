#pragma once

// A validated scenario file. docs/reference/scenarios.md describes the keys.

#include "api/migration.pb.h"
#include "cli/local_cluster/local_cluster.h"
#include "protocol/vm.pb.h"

namespace handoff::bench {

using HostIndexes = std::vector<size_t>;

struct Fleet {
  std::map<cluster::NodeRole, size_t> node_counts;
  bool use_tls = true;
  // 0 if the nodes have no zones.
  size_t zone_count = 0;
  // Added in each direction between nodes of different zones.
  Duration zone_delay{};
  // Instead of the QEMU in PATH.
  bool uses_qemu10 = false;
  // Connects the Linux guests to their network client. Empty if they have no network.
  std::string bridge;
  // Of the client's pings and the guests' heartbeats.
  Duration probe_interval{};
  // The hosts to use on an existing cluster, by index. If empty, they are selected.
  std::vector<std::string> host_names;
  // By role name.
  std::map<std::string, cluster::DaemonOptions> daemon_options;
  // Bytes per second; 0 means no cap.
  uint64_t host_link_bandwidth = 0;
  uint64_t storage_link_bandwidth = 0;
  Duration precopy_duration{};

  size_t get_host_count() const { return node_counts.at(cluster::NodeRole::kHost); }
  // The names in a local cluster.
  std::vector<std::string> list_node_names(cluster::NodeRole role) const;
  // The key is the node's name. Empty without zones.
  std::map<std::string, std::string> list_node_zones() const;
};

struct Image {
  std::string name;
  uint64_t size = 0;
  uint64_t hot_set_size = 0;
  double popularity = 1;
};

struct VmClass {
  std::string name;
  size_t count = 1;
  // The VMs are distributed round-robin.
  HostIndexes hosts;
  size_t disk_count = 1;
  uint64_t disk_size = 0;
  // Indexes into Scenario::images. A VM's first disk is a clone of one of them.
  std::vector<size_t> image_indexes;
  // Without the name, the seed and the image's hot set.
  wire::VmSpec spec;
  // The RAM of each VM that is not zero.
  uint64_t populated_memory_bytes = 0;
  // If absent, the VMs boot before the warm-up.
  std::optional<Duration> boot_time;

  std::string get_vm_name(size_t index) const { return fmt::format("{}-{}", name, index); }
};

// When a move or a fault runs. By default it starts once every earlier entry of its list has ended.
struct Timing {
  // Since the end of the warm-up.
  std::optional<Duration> start_time;
  bool starts_with_previous = false;
  // Precedes each repetition.
  Duration delay{};
  size_t repetition_count = 1;
};

struct Move {
  std::string name;
  Timing timing;
  // Exactly one of the two is not empty.
  HostIndexes drained_hosts;
  std::vector<std::string> migrated_vms;
  // Empty means any host of the fleet.
  HostIndexes destinations;
  size_t wave_size = 0;
  bool has_dry_run = false;
  bool should_reboot = false;
  Duration reboot_duration{};
  bool should_uncordon = false;
  bool should_return = false;
  std::optional<Duration> cancel_delay;
  // Without hosts and destinations. Its `options` also apply to single migrations.
  v1::DrainRequest request;
};

enum class FaultKind {
  kKill,
  kFreeze,
  kPowerLoss,
  kWipe,
  kPartition,
  kSlow,
  kDelayedDelivery,
  kClockStep,
  kCancel,
  kDaemonCrash
};
enum class Direction { kBoth, kOutbound, kInbound };

struct NodeSelector {
  enum class Kind { kNamed, kSource, kDestination, kOneOfRole, kAllOfRole, kLeaderZone };

  Kind kind = Kind::kNamed;
  cluster::NodeRole role = cluster::NodeRole::kHost;
  // kNamed only.
  std::string name;
};

struct PhaseTrigger {
  wire::MigrationPhase phase = wire::MIGRATION_PHASE_PREPARE;
  Duration hold_duration{};
  // If absent, the fault starts a migration of its own.
  std::optional<size_t> move_index;
};

struct Fault {
  FaultKind kind = FaultKind::kKill;
  Timing timing;
  std::optional<PhaseTrigger> trigger;
  std::vector<NodeSelector> targets;
  Duration duration{};
  // `duration` starts once the targets' VMs have restarted elsewhere and have written their initial data.
  bool waits_for_takeover = false;
  // If false, the killed nodes stay down until the load ends.
  bool should_restart = true;

  // Network faults affect the traffic between a target and a peer.
  std::vector<NodeSelector> peers;
  Direction direction = Direction::kBoth;
  Duration latency{};
  uint64_t bandwidth = 0;
  // kDelayedDelivery: the peers are killed and restarted before the delivery.
  bool should_restart_peers = false;

  Duration clock_offset{};

  bool affects_network() const;
  bool kills_targets() const;
};

// Bounds on one number of the result.
struct Expectation {
  // Such as "pause_ms.p99".
  std::string path;
  std::optional<double> min;
  std::optional<double> max;
};

struct Scenario {
  std::string path;
  std::string text;
  Fleet fleet;
  Duration warmup_duration{};
  Duration cooldown_duration{};
  // Of each wait for the cluster, such as for a VM to run again.
  Duration step_timeout{};
  bool allows_io_errors = false;
  // The audit also reads through restarted storage servers and empty host caches.
  bool has_cold_audit = false;
  // Another tool injects faults for this long after the warm-up.
  Duration external_fault_duration{};
  std::vector<Image> images;
  std::vector<VmClass> vm_classes;
  std::vector<Move> moves;
  std::vector<Fault> faults;
  std::vector<Expectation> expectations;

  bool has_driver(wire::VmSpec::DriverCase driver) const;
  // Whether the nodes of the run's own cluster connect through a FaultNetwork.
  bool uses_proxies() const;
};

inline constexpr std::array<std::pair<std::string_view, FaultKind>, 10> kFaultKinds{{
    {"kill", FaultKind::kKill},
    {"freeze", FaultKind::kFreeze},
    {"power_loss", FaultKind::kPowerLoss},
    {"wipe", FaultKind::kWipe},
    {"partition", FaultKind::kPartition},
    {"slow", FaultKind::kSlow},
    {"delayed_delivery", FaultKind::kDelayedDelivery},
    {"clock_step", FaultKind::kClockStep},
    {"cancel", FaultKind::kCancel},
    {"daemon_crash", FaultKind::kDaemonCrash},
}};

constexpr std::string_view get_fault_name(FaultKind kind) {
  return kFaultKinds.at(static_cast<size_t>(kind)).first;
}

}  // namespace handoff::bench
