#include "cli/commands/cluster_verdict.h"

#include <fmt/ranges.h>

#include <map>
#include <span>

#include "cli/client/wall_time.h"
#include "protocol/enum_names.h"

namespace handoff::cli {
namespace {

constexpr Duration kCertificateWarningDuration = 30 * 24h;
constexpr size_t kMaxListedNameCount = 5;

using Problems = std::multimap<Severity, std::string, std::greater<>>;

std::string format_first_names(const std::vector<std::string>& names) {
  const size_t listed_count = std::min(names.size(), kMaxListedNameCount);
  return fmt::format(
      "{}{}", fmt::join(std::span(names).first(listed_count), ", "),
      names.size() > listed_count ? fmt::format(" and {} more", names.size() - listed_count) : "");
}

void add_node_problems(const v1::ClusterStatus& status, bool is_local_cluster,
                       size_t configured_controller_count, Problems& problems) {
  // The key is the role and the state.
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> absent_names;
  std::vector<std::string> expiring_names;
  size_t controller_count = 0;
  for (const v1::Node& node : status.nodes()) {
    if (node.state() != v1::NODE_STATE_UP) {
      absent_names[{node.role(), wire::get_enum_name(node.state())}].push_back(node.name());
    }
    if (node.certificate_expiry_time_ns() != 0 &&
        Duration(node.certificate_expiry_time_ns() - client::get_wall_time_ns()) <
            kCertificateWarningDuration) {
      expiring_names.push_back(node.name());
    }
    controller_count += node.role() == "controller" ? 1 : 0;
  }
  for (const auto& [key, names] : absent_names) {
    problems.emplace(Severity::kDegraded,
                     fmt::format("{} {}: {}", key.first, key.second, format_first_names(names)));
  }
  if (!expiring_names.empty()) {
    problems.emplace(Severity::kWarning, "certificates expire within 30 days; see 'handoff cert renew': " +
                                             format_first_names(expiring_names));
  }
  // The status omits a controller that is down.
  if (controller_count < configured_controller_count) {
    problems.emplace(Severity::kDegraded,
                     fmt::format("only {} of the {} controllers in the config file are up", controller_count,
                                 configured_controller_count));
  } else if (controller_count == 1 && !is_local_cluster) {
    problems.emplace(Severity::kWarning, "no standby controller is up");
  }
}

}  // namespace

const char* get_severity_name(Severity severity) {
  return std::array{"healthy", "warning", "degraded", "critical"}.at(static_cast<size_t>(severity));
}

Verdict judge_cluster(const v1::ClusterStatus& status, bool is_local_cluster,
                      size_t configured_controller_count) {
  using enum Severity;
  Problems problems;
  const auto add_count = [&](Severity severity, uint64_t count, std::string_view text) {
    if (count > 0) {
      problems.emplace(severity, fmt::format("{}: {}", text, count));
    }
  };
  if (status.catalog().is_read_only()) {
    problems.emplace(kCritical, "the catalog is read-only; see 'handoff catalog show'");
  }
  std::vector<std::string> warnings(status.warnings().begin(), status.warnings().end());
  const auto erase_warnings = [&](std::string_view prefix) {
    std::erase_if(warnings, [&](const std::string& warning) { return warning.starts_with(prefix); });
  };
  for (const std::string& zone : status.lost_zones()) {
    erase_warnings(problems.emplace(kDegraded, fmt::format("zone {} is lost", zone))->second);
  }
  if (is_local_cluster) {
    erase_warnings("all storage servers are on one machine");
  }
  const v1::ReplicaHealth& health = status.replica_health();
  add_count(kCritical, status.down_vm_count(), "VMs that should run and are not served");
  add_count(kCritical, health.unavailable_log_count(), "storage logs without a quorum of replicas");
  add_count(kCritical, health.damaged_log_count(), "storage logs with sectors that have no intact copy");
  const int nearly_full_count =
      std::ranges::count_if(status.full_storage_servers(), &v1::FullStorageServer::refuses_only_growth);
  add_count(kCritical, status.full_storage_servers_size() - nearly_full_count,
            "storage servers that are full");
  add_count(kCritical, nearly_full_count, "storage servers that refuse the disks that grow fastest");
  add_count(kCritical, status.catalog().unconfirmed_count(),
            "records that wait for 'handoff catalog confirm'");
  add_node_problems(status, is_local_cluster, configured_controller_count, problems);
  add_count(kDegraded, health.degraded_log_count(),
            "storage logs with a missing, lagging or misplaced replica");
  add_count(kWarning, status.marked_vm_count(), "VMs that wait for 'handoff cluster start'");
  for (const std::string& warning : warnings) {
    problems.emplace(kWarning, warning);
  }
  Verdict verdict{.severity = problems.empty() ? kHealthy : problems.begin()->first};
  for (auto& [severity, text] : problems) {
    verdict.problems.push_back(std::move(text));
  }
  return verdict;
}

}  // namespace handoff::cli
