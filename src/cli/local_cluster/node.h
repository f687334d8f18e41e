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

struct Node {
  // "<role>-<index>".
  std::string name;
  NodeRole role = NodeRole::kHost;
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
  // Stopped by SIGSTOP.
  bool is_frozen = false;
};

}  // namespace handoff::cluster
