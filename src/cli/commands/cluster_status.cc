#include "cli/commands/cluster_status.h"

#include "cli/client/api_client.h"
#include "cli/client/private_directory.h"
#include "cli/commands/cluster_verdict.h"
#include "cli/local_cluster/local_cluster.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

using cluster::NodeRole;

constexpr Duration kLocalStatusTimeout = 5s;

Result<v1::ClusterStatus> query_controller(const client::ClientConfig& config,
                                           std::optional<Duration> timeout) {
  ASSIGN_OR_RETURN(const auto client, client::ApiClient::create(config));
  return client->call(client::kGetClusterStatus, {}, timeout);
}

// Avoids waiting for a leader that cannot exist.
Result<> check_control_plane_runs(const std::vector<cluster::Node>& nodes) {
  for (const NodeRole role : {NodeRole::kController, NodeRole::kEtcd}) {
    if (std::ranges::none_of(
            nodes, [role](const auto& node) { return node.role == role && node.pid && !node.is_frozen; })) {
      return make_error(ErrorCode::kUnavailable, "no {} process is running", get_role_name(role));
    }
  }
  return {};
}

// `report` is the controller's view of the node; nullptr if no controller answered.
std::string get_node_state(const cluster::Node& node, const v1::Node* report) {
  if (!node.pid) {
    return "down";
  }
  if (node.is_frozen) {
    return "frozen";
  }
  const v1::NodeState state = report == nullptr ? v1::NODE_STATE_UP : report->state();
  return state == v1::NODE_STATE_DOWN ? "unreachable" : wire::get_enum_name(state);
}

Output make_node_row(const cluster::Node& node, const v1::Node* report) {
  return Output(report == nullptr ? v1::Node() : *report)
      .set_field("name", node.name)
      .set_field("role", std::string(get_role_name(node.role)))
      .set_field("zone", node.zone.empty() && report != nullptr ? report->zone() : node.zone)
      .set_field("state", get_node_state(node, report))
      .set_field("address", node.api_address.empty() ? node.listen_address : node.api_address)
      .set_field("pid", node.pid ? Output::Value(static_cast<uint64_t>(*node.pid)) : nullptr)
      .set_field("daemon_pid",
                 node.daemon_pid ? Output::Value(static_cast<uint64_t>(*node.daemon_pid)) : nullptr)
      .set_field("data_dir", node.data_directory)
      .set_field("log_file", node.log_path)
      .set_field("listen_address", node.listen_address)
      .set_field("metrics_address", node.metrics_address);
}

Output combine_status(const std::vector<cluster::Node>& nodes, Result<v1::ClusterStatus> status) {
  std::map<std::string, v1::Node> reports;
  if (status) {
    for (const v1::Node& report : status->nodes()) {
      reports[report.name()] = report;
    }
    status->clear_nodes();
  }
  Output output = status ? Output(*status) : Output().set_field("controller_error", status.error().message);
  for (const cluster::Node& node : nodes) {
    output.append_row("nodes", make_node_row(node, status ? &reports[node.name] : nullptr));
    reports.erase(node.name);
  }
  for (const auto& [name, external_node] : reports) {
    output.append_row("nodes", Output(external_node));
  }
  return output;
}

// The processes of a local cluster show a failure before the controller does, and show a controller's at all.
Verdict judge_local_cluster(const std::vector<cluster::Node>& nodes, Result<v1::ClusterStatus> status) {
  if (!status) {
    return {Severity::kCritical, {"no controller answers: " + status.error().message}};
  }
  for (const cluster::Node& node : nodes) {
    auto& reports = *status->mutable_nodes();
    const auto found = std::find_if(reports.begin(), reports.end(),
                                    [&](const v1::Node& report) { return report.name() == node.name; });
    if (found == reports.end() || !node.pid || node.is_frozen) {
      v1::Node& report = found == reports.end() ? *reports.Add() : *found;
      report.set_name(node.name);
      report.set_role(std::string(get_role_name(node.role)));
      report.set_state(v1::NODE_STATE_DOWN);
    }
  }
  return judge_cluster(*status, /*is_local_cluster=*/true);
}

// The text begins with the verdict, whose problems include the warnings.
Output add_verdict(Output output, const Verdict& verdict) {
  std::string text = fmt::format(
      "The cluster is {}{}\n",
      verdict.severity == Severity::kWarning ? "healthy, with warnings" : get_severity_name(verdict.severity),
      verdict.problems.empty() ? "." : ":");
  for (const std::string& problem : verdict.problems) {
    text += fmt::format("  - {}\n", problem);
  }
  text += "\n" + output.hide_in_text({"warnings", "controller_error"}).format_text();
  output.set_field("verdict", get_severity_name(verdict.severity))
      .set_field("problems", verdict.problems)
      .set_text(std::move(text));
  return output;
}

}  // namespace

Result<Output> get_cluster_status(client::ClientConfig config) {
  Columns columns{
      {"NAME", "name"},       {"ROLE", "role"},         {"STATE", "state"},
      {"ZONE", "zone"},       {"LEADER", "is_leader"},  {"VERSION", "version"},
      {"ADDRESS", "address"}, {"PLATFORM", "platform"}, {"CERTIFICATE EXPIRES", "certificate_expiry_time"},
      {"REASON", "reason"}};
  if (!cluster::is_existing_path(config.local_cluster_directory)) {
    ASSIGN_OR_RETURN(const v1::ClusterStatus status, query_controller(config, std::nullopt));
    return add_verdict(std::move(Output(status).set_columns("nodes", columns)),
                       judge_cluster(status, /*is_local_cluster=*/false, config.controller_addresses.size()));
  }
  ASSIGN_OR_RETURN(const auto local_cluster, cluster::LocalCluster::open(config.local_cluster_directory));
  ASSIGN_OR_RETURN(const std::vector<cluster::Node> nodes, local_cluster.list_nodes());
  config.failover_timeout = std::min(config.failover_timeout, kLocalStatusTimeout);
  const Result<> control_plane = check_control_plane_runs(nodes);
  columns.insert(columns.end() - 1, {"PID", "pid"});
  const Result<v1::ClusterStatus> status =
      control_plane ? query_controller(config, kLocalStatusTimeout) : Failure(control_plane.error());
  return add_verdict(combine_status(nodes, status).set_columns("nodes", columns),
                     judge_local_cluster(nodes, status));
}

}  // namespace handoff::cli
