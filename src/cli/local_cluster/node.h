#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace handoff::cluster {

// In start order. The values are stored in the state file.
enum class NodeRole { kEtcd, kController, kStorage, kHost };
inline constexpr std::array kNodeRoles{NodeRole::kEtcd, NodeRole::kController, NodeRole::kStorage,
                                       NodeRole::kHost};

constexpr std::string_view get_role_name(NodeRole role) {
  return std::array{"etcd", "controller", "storage", "host"}.at(static_cast<size_t>(role));
}

// Returns the zone of the node "<role>-<node_index>", which is empty if zone_count is 0.
inline std::string get_zone_name(size_t node_index, size_t zone_count) {
  return zone_count == 0 ? "" : "zone-" + std::to_string(node_index % zone_count);
}

struct Node {
  // "<role>-<index>".
  std::string name;
  NodeRole role = NodeRole::kHost;
  std::string zone;
  // For connections from other daemons; for etcd, from the other members.
  std::string listen_address;
  // The gRPC API of etcd or of a controller. Empty for the other roles.
  std::string api_address;
  // Plain HTTP: metrics and health.
  std::string metrics_address;
  std::string data_directory;
  // Hosts only.
  std::string socket_directory;
  std::string log_path;
  // Absent if the process has ended, also while it is a zombie.
  std::optional<pid_t> pid;
  // Of a host: the child of the launcher, whose ID is `pid`. Absent while it is being restarted.
  std::optional<pid_t> daemon_pid;
  // Stopped by SIGSTOP.
  bool is_frozen = false;
};

}  // namespace handoff::cluster
