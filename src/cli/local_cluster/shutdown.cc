#include "cli/local_cluster/shutdown.h"

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <map>

#include "base/common/units.h"
#include "base/process/proc_files.h"
#include "cli/client/private_directory.h"

namespace handoff::cluster {
namespace {

using uring::ProcessHandle;

constexpr Duration kKillTimeout = 1min;

Result<> signal_nodes(const std::vector<const NodeRecord*>& nodes, int signal_number) {
  for (const NodeRecord* node : nodes) {
    ASSIGN_OR_RETURN(const auto process, find_process(*node));
    if (process) {
      RETURN_IF_ERROR(process->send_signal(signal_number));
    }
  }
  return {};
}

Result<> kill_process(const ProcessHandle& process) {
  RETURN_IF_ERROR(process.send_signal(SIGKILL));
  if (!process.has_exited(kKillTimeout)) {
    return make_error(ErrorCode::kTimeout, "pid={} still runs {} after SIGKILL", process.get_identity().pid,
                      format_duration(kKillTimeout));
  }
  return {};
}

bool has_environment_entry(pid_t pid, const std::string& entry) {
  return std::ranges::count(uring::read_process_strings(pid, "environ"), entry) > 0;
}

Result<> kill_cluster_processes(const std::string& cluster_id) {
  const std::string marker = fmt::format("{}={}", kClusterIdVariable, cluster_id);
  ASSIGN_OR_RETURN(const auto pids, uring::list_numeric_entries("/proc"));
  for (const pid_t pid : pids) {
    // Opened before the check, so that a process that reuses the PID afterwards gets no signal.
    const Result<ProcessHandle> process = ProcessHandle::open(pid);
    if (process && has_environment_entry(pid, marker)) {
      RETURN_IF_ERROR(kill_process(*process));
    }
  }
  return {};
}

Result<std::vector<std::string>> terminate_nodes(const std::vector<const NodeRecord*>& nodes,
                                                 Duration timeout) {
  const TimePoint deadline = TimePoint::clock::now() + timeout;
  RETURN_IF_ERROR(signal_nodes(nodes, timeout > 0s ? SIGTERM : SIGKILL));
  std::vector<std::string> killed_names;
  for (const NodeRecord* node : nodes) {
    ASSIGN_OR_RETURN(const auto process, find_process(*node));
    if (!process) {
      continue;
    }
    if (!process->has_exited(deadline - TimePoint::clock::now())) {
      killed_names.push_back(node->name());
      RETURN_IF_ERROR(kill_process(*process));
    }
    std::ignore = process->reap_child();
  }
  return killed_names;
}

}  // namespace

Result<std::vector<std::string>> stop_nodes_in_order(const std::vector<const NodeRecord*>& nodes,
                                                     Duration timeout) {
  // A frozen node would delay those that are stopped before it. Killed nodes all fail at the same time.
  RETURN_IF_ERROR(signal_nodes(nodes, timeout > 0s ? SIGCONT : SIGKILL));
  std::map<NodeRole, std::vector<const NodeRecord*>> nodes_by_role;
  for (const NodeRecord* node : nodes) {
    nodes_by_role[get_role(*node)].push_back(node);
  }
  std::vector<std::string> killed_names;
  for (const NodeRole role : {NodeRole::kHost, NodeRole::kController, NodeRole::kStorage}) {
    ASSIGN_OR_RETURN(const auto names, terminate_nodes(nodes_by_role[role], timeout));
    killed_names.insert(killed_names.end(), names.begin(), names.end());
  }
  // etcd has synced everything that it acknowledged. After SIGTERM, its leader would spend 7 s on a
  // leadership transfer to members that are stopping too.
  RETURN_IF_ERROR(terminate_nodes(nodes_by_role[NodeRole::kEtcd], 0s));
  return killed_names;
}

Result<> clean_up_if_stopped(const ClusterState& state) {
  for (const NodeRecord& node : state.record.nodes()) {
    ASSIGN_OR_RETURN(const auto process, find_process(node));
    if (process) {
      return {};
    }
  }
  RETURN_IF_ERROR(kill_cluster_processes(state.record.cluster_id()));
  if (check_directory_owner(get_runtime_directory())) {
    // Hosts replace stale sockets.
    std::error_code ignored;
    std::filesystem::remove_all(state.get_socket_directory(), ignored);
  }
  return {};
}

}  // namespace handoff::cluster
