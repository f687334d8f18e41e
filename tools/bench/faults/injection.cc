#include "tools/bench/faults/injection.h"

#include <csignal>
#include <filesystem>

#include "base/process/process_handle.h"
#include "tools/bench/run/testbed/process_table.h"

namespace handoff::bench {
namespace {

LinkRule::Effect get_effect(FaultKind kind) {
  if (kind == FaultKind::kSlow) {
    return LinkRule::Effect::kSlow;
  }
  return kind == FaultKind::kDelayedDelivery ? LinkRule::Effect::kHold : LinkRule::Effect::kBlock;
}

}  // namespace

Result<> Injection::apply_fault() {
  if (fault_.affects_network()) {
    add_rules();
  }
  if (fault_.kills_targets()) {
    RETURN_IF_ERROR(kill_nodes(targets_));
  }
  for (const std::string& name : targets_) {
    ASSIGN_OR_RETURN(const cluster::Node node, get_cluster().get_node(name));
    RETURN_IF_ERROR(apply_to_node(node));
  }
  return {};
}

Result<> Injection::apply_to_node(const cluster::Node& node) {
  if (fault_.kind == FaultKind::kFreeze) {
    return get_cluster().signal_node(node.name, SIGSTOP);
  }
  if (fault_.kind == FaultKind::kDaemonCrash) {
    if (!node.daemon_pid) {
      return make_error(ErrorCode::kFailedPrecondition, "{} has no running daemon", node.name);
    }
    ASSIGN_OR_RETURN(const auto daemon, uring::ProcessHandle::open(*node.daemon_pid));
    return daemon.send_signal(SIGKILL);
  }
  if (fault_.kind == FaultKind::kClockStep) {
    return context_.testbed.get_wall_clocks().step_clock(node, fault_.clock_offset);
  }
  std::error_code error;
  if (fault_.kind == FaultKind::kWipe) {
    std::filesystem::remove_all(node.data_directory, error);
  }
  return error ? make_system_error(error.value(), "remove " + node.data_directory) : Result<>();
}

Result<> Injection::revert_fault() {
  remove_rules();
  if (fault_.kills_targets()) {
    return context_.testbed.start_nodes(targets_);
  }
  for (const std::string& name : targets_) {
    ASSIGN_OR_RETURN(const cluster::Node node, get_cluster().get_node(name));
    if (fault_.kind == FaultKind::kFreeze && node.pid) {
      RETURN_IF_ERROR(get_cluster().signal_node(name, SIGCONT));
    } else if (fault_.kind == FaultKind::kClockStep) {
      RETURN_IF_ERROR(context_.testbed.get_wall_clocks().step_clock(node, -fault_.clock_offset));
    }
  }
  return {};
}

Result<> Injection::restart_peers() {
  RETURN_IF_ERROR(kill_nodes(peers_));
  return context_.testbed.start_nodes(peers_);
}

void Injection::add_rules() {
  const auto add_rule = [&](const NodeNames& senders, const NodeNames& receivers) {
    rule_ids_.push_back(context_.testbed.get_network().add_rule(
        {get_effect(fault_.kind), senders, receivers, fault_.latency, fault_.bandwidth}));
  };
  if (fault_.direction != Direction::kInbound) {
    add_rule(targets_, peers_);
  }
  if (fault_.direction != Direction::kOutbound) {
    add_rule(peers_, targets_);
  }
  // No proxy is between two etcd members, so a member that would lose its quorum loses its clients instead.
  const Fleet& fleet = context_.scenario.fleet;
  if (const NodeNames members = list_etcd_members_without_quorum(fleet, targets_, peers_);
      !members.empty() && fault_.kind != FaultKind::kSlow) {
    const std::vector<std::string> names = fleet.list_node_names(cluster::NodeRole::kController);
    const NodeNames controllers(names.begin(), names.end());
    add_rule(controllers, members);
    add_rule(members, controllers);
  }
}

void Injection::remove_rules() {
  for (const uint64_t rule_id : std::exchange(rule_ids_, {})) {
    context_.testbed.get_network().remove_rule(rule_id);
  }
}

// Signals every process before it waits for one, so that they fail at the same time.
Result<> Injection::kill_nodes(const NodeNames& names) {
  std::vector<uring::ProcessHandle> processes;
  std::set<pid_t> node_pids;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const cluster::Node node, get_cluster().get_node(name));
    if (!node.pid) {
      return make_error(ErrorCode::kFailedPrecondition, "{} is already down", name);
    }
    node_pids.insert({*node.pid, node.daemon_pid.value_or(*node.pid)});
  }
  for (const ProcessEntry& entry : list_processes()) {
    if (node_pids.contains(entry.pid) ||
        (fault_.kind == FaultKind::kPowerLoss && node_pids.contains(entry.parent_pid))) {
      ASSIGN_OR_RETURN(auto process, uring::ProcessHandle::open(entry.pid));
      // A launcher goes first, because it would replace its daemon.
      processes.insert(node_pids.contains(entry.parent_pid) ? processes.end() : processes.begin(),
                       std::move(process));
    }
  }
  for (const uring::ProcessHandle& process : processes) {
    RETURN_IF_ERROR(process.send_signal(SIGKILL));
  }
  for (const std::string& name : names) {
    RETURN_IF_ERROR(get_cluster().stop_node(name, 0s));
  }
  return {};
}

}  // namespace handoff::bench
